-- Fills the schema with ${rows} claim lines from 2023 to 2025, in the manner of kestrel/data.sql.
-- r, s, t and u are a row's random numbers. A product of several of them favours low codes and ids.
-- Every twentieth member is chronically ill. Diagnosis d has the code chr(65 + d % 20) || (10 + d / 20 % 90) || '.' || d / 1800.

INSERT INTO benefit_plan
SELECT i, split_part('Bronze,Silver,Gold,Platinum', ',', 1 + i % 4) || ' ' || split_part('Choice,Select,Value,Complete', ',', 1 + i / 4 % 4) || ' ' || (100 + i),
       split_part('PPO,HMO,PPO,EPO,HDHP', ',', 1 + i % 5), split_part('group,individual,senior', ',', 1 + i / 16), 6000 - i % 4 * 1750
FROM generate_series(0, 47) AS g(i);

INSERT INTO diagnosis
SELECT chr(CAST(65 + i % 20 AS integer)) || (10 + i / 20 % 90) || '.' || (i / 1800),
       split_part('Acute,Chronic,Recurrent,Unspecified,Congenital,Secondary,Drug-induced', ',', 1 + i % 7) || ' '
       || split_part('infection,inflammation,fracture,lesion,insufficiency,obstruction,ulcer,neoplasm,strain,degeneration,pain', ',', 1 + i % 11) || ' of the '
       || split_part('kidney,lung,heart,lower back,knee,liver,skin,inner ear,colon,thyroid,shoulder,retina,pancreas', ',', 1 + i % 13)
       || split_part('|, initial encounter|, subsequent encounter with delayed healing|, without complications', '|', 1 + i / 1001 % 4),
       split_part('Circulatory,Endocrine,Respiratory,Musculoskeletal,Mental health,Digestive,Injury,Neoplasms,Genitourinary,Pregnancy', ',', 1 + i % 10),
       CASE WHEN i % 10 < 5 AND i / 10 % 3 = 0 THEN split_part('heart failure,diabetes,asthma,arthritis,depression', ',', 1 + i % 10) END,
       CASE WHEN i / 10 % 3 = 0 THEN (500 + i * 7919 % 14000) * 0.0001 END
FROM generate_series(0, 11999) AS g(i);

INSERT INTO service
SELECT CAST(10000 + i * 13 AS text),
       split_part('Office visit,Blood panel,Therapy session,Imaging study,Infusion,Surgical repair', ',', 1 + i / 1000) || ', '
       || split_part('limited,focused,detailed,extended,comprehensive', ',', 1 + i % 5) || ', '
       || split_part('new patient,established patient,with contrast,without contrast,each additional hour,bilateral,under anesthesia', ',', 1 + i % 7),
       split_part('visit,laboratory,therapy,imaging,infusion,surgery', ',', 1 + i / 1000),
       (60 + i * 7919 % 240) * CASE i / 1000 WHEN 0 THEN 2 WHEN 1 THEN 1 WHEN 2 THEN 2 WHEN 3 THEN 7 WHEN 4 THEN 15 ELSE 40 END * 0.01,
       i >= 3000 AND i % 3 = 0
FROM generate_series(0, 5999) AS g(i);

INSERT INTO drug
SELECT (10000 + i % 97 * 613) || '-' || (1000 + i) || '-' || (10 + i % 7),
       split_part('Ator,Met,Lisi,Ser,Albu,Oxy,Ome,Levo,Ada,Gaba,Amlo', ',', 1 + i % 11) || split_part('va,for,no,tra,te,co,pra', ',', 1 + i % 7)
       || split_part('statin,formin,pril,line,terol,done,zole,mab', ',', 1 + i % 8) || ' ' || (5 + i / 616 * 15) || ' mg',
       split_part('statin,antidiabetic,antihypertensive,antidepressant,bronchodilator,opioid,antacid,biologic', ',', 1 + i % 8),
       i % 8 < 7 AND i % 9 < 8,
       (2000000 + CAST(i AS bigint) * 950706376 % 90000000) * CASE WHEN i % 8 = 7 THEN 150 WHEN i % 9 = 8 THEN 20 ELSE 1 END * 0.00000001
FROM generate_series(0, 3999) AS g(i);

INSERT INTO employer
SELECT i, split_part('Alder,Brightwater,Cobalt,Dunmore,Evergreen,Foxhall,Granite', ',', 1 + i % 7) || ' '
       || split_part('Holdings,School District,Foods,Manufacturing,Partners', ',', 1 + i % 5) || ' ' || i,
       split_part('education,retail,manufacturing,government,finance,hospitality,construction,technology', ',', CAST(1 + r % 8 AS integer)),
       CASE WHEN i < 10 OR r / 8 % 4 = 0 THEN 25000 * (1 + r / 32 % 6) END
FROM (SELECT i, (CAST(i AS bigint) + ${seed}) * 1583458089 % 2147483647 AS r FROM generate_series(0, ${rows} / 2000 - 1) AS g(i)) a;

-- Provider i practises in state i % 10. Every seventh is a hospital.
INSERT INTO provider
SELECT 1003000000 + CAST(i AS bigint) * 37,
       CASE WHEN i = 1 THEN 'National Reference Laboratories'
            ELSE split_part('Lakeside,St. Anne,Summit,Riverbend,Mercy,Oak Park,University,Valley,Northgate', ',', CAST(1 + r % 9 AS integer))
                 || CASE WHEN i % 7 = 0 THEN ' Regional Medical Center ' WHEN i % 3 = 0 THEN ' Medical Associates ' ELSE ' Clinic ' END || i END,
       CASE WHEN i = 1 THEN 'laboratory' WHEN i % 7 = 0 THEN 'hospital' WHEN r / 9 % 3 = 0 THEN 'primary care'
            ELSE split_part('cardiology,orthopedics,psychiatry,radiology,oncology,pediatrics,dermatology,physical therapy', ',', CAST(1 + r / 27 % 8 AS integer)) END,
       CASE WHEN i % 7 = 0 OR r / 216 % 5 < 2 THEN 'Health System ' || (i % 10 + r / 1080 % 5 * (r / 5400 % 5) * 10) END,
       split_part('TX,FL,OH,GA,NC,AZ,TN,CO,OR,NM', ',', 1 + i % 10), i < 10 OR r / 27000 % 9 > 0
FROM (SELECT i, (CAST(i AS bigint) + ${seed}) * 784588716 % 2147483647 AS r FROM generate_series(0, ${rows} / 500 - 1) AS g(i)) a;

-- h is the household's random number, and place its state.
INSERT INTO member
SELECT i, 'HX' || (700000000 + i / 3 * 11) || '-0' || (1 + i % 3), i / 3, last_name, first_name,
       CASE WHEN i % 3 = 2 AND i % 20 > 0 THEN DATE '2000-01-01' + CAST(r % 8000 AS integer)
            ELSE DATE '1942-01-01' + CAST(h / 7 % CASE WHEN i % 20 = 0 THEN 11000 ELSE 19000 END + r % 1500 AS integer) END,
       CASE WHEN r / 13 % 200 = 0 THEN 'U' WHEN r / 13 % 200 < 104 THEN 'F' ELSE 'M' END,
       split_part('TX,FL,OH,GA,NC,AZ,TN,CO,OR,NM', ',', CAST(1 + place AS integer)),
       CASE WHEN h % 41 > 0 THEN CAST(20000 + place * 7000 + h / 41 % 30 * (h / 1230 % 30) AS text) END,
       CASE WHEN i % 3 < 2 AND r % 5 > 0
            THEN lower(first_name || '.' || last_name) || (r % 997) || split_part('@mail.example,@mail.example,@post.example,@work.example', ',', CAST(1 + r / 5 % 4 AS integer)) END,
       CASE WHEN h % 9 > 1 THEN h / 9 % 1000 * (h / 9000 % 1000) * (h * 48271 % 2147483647 % 1000) * (${rows} / 2000) / 1000000000 END,
       CASE WHEN r % 11 > 2 THEN 1003000000 + (r / 11 % (${rows} / 5000) * 10 + place) * 37 END
FROM (SELECT i, r, h, h / 100 % 100 * (h / 10000 % 100) / 1000 AS place,
             split_part('Har,Mc,Wil,Gar,John,Ander,Ngu,Rod,Pat,Kow,Oka,Sch,Bel,Dun,Fitz,Lind,Yama', ',', CAST(1 + h % 17 * (h / 17 % 18) / 17 AS integer))
             || split_part('ri,li,a,en,o,ber,man,ing,el,u,ta', ',', CAST(1 + h / 306 % 11 AS integer))
             || split_part('son,s,ez,ski,ton,berg,ford,ini,ley,er,wood,moto,by', ',', CAST(1 + h / 3366 % 13 AS integer)) AS last_name,
             split_part('Maria,James,Linh,Robert,Aisha,Michael,Elena,David,Priya,Chris,Grace,Omar,Alexandra,Jo,Mateo,Ruth', ',', CAST(1 + r / 2600 % 16 AS integer)) AS first_name
      FROM (SELECT i, x * x % 2147483647 * x % 2147483647 AS r, y * y % 2147483647 * y % 2147483647 AS h
            FROM (SELECT i, (CAST(i AS bigint) * 950706376 + ${seed} * 7368787) % 2147483647 AS x, (CAST(i / 3 AS bigint) * 630360016 + ${seed} * 7368787 + 1) % 2147483647 AS y
                  FROM generate_series(0, ${rows} / 60 - 1) AS g(i)) a) b) c;

INSERT INTO coverage
SELECT member_id, CASE WHEN born < DATE '1958-01-01' THEN 32 WHEN employer_id IS NULL THEN 16 ELSE 0 END + h % 16 * (h / 16 % 17) / 16,
       CAST(DATE '2023-01-01' + CAST(k * 12 + CASE WHEN h / 272 % 12 = 0 THEN h / 3264 % 6 ELSE 0 END AS integer) * INTERVAL '1 month' AS date),
       CASE WHEN h / 272 % 12 = 1 THEN CAST(DATE '2023-01-01' + CAST(k * 12 + 6 + h / 3264 % 6 AS integer) * INTERVAL '1 month' AS date) - 1
            WHEN k < 2 THEN CAST(DATE '2024-01-01' + k * INTERVAL '1 year' AS date) - 1 END,
       (22000 + (DATE '2023-01-01' - born) * 2 + k * 2500 + h % 9000) * 0.01,
       CASE WHEN r % 14 > 0 THEN CAST((200000000000 + r * 400) * CASE WHEN member_id % 20 = 0 THEN 5 ELSE 1 END AS numeric(18,0)) * 0.000000000001 END
FROM (SELECT member_id, born, employer_id, k, x * x % 2147483647 AS r, y * y % 2147483647 AS h
      FROM (SELECT member_id, born, employer_id, k, (CAST(member_id AS bigint) * 3 + k + ${seed}) * 742938285 % 2147483647 AS x,
                   (CAST(household_id AS bigint) * 3 + k + ${seed}) * 1343714438 % 2147483647 AS y
            FROM member CROSS JOIN generate_series(0, 2) AS g(k)) a) b
WHERE h / 20000 % 25 > 0;

-- Each run of eight claims has 32 lines. Stays have the most, and the laboratory's claims the fewest. Most care is given in the member's own state.
INSERT INTO claim
SELECT 4100000000 + i, member_id,
       1003000000 + 37 * CASE WHEN setting = 'laboratory' THEN 1 WHEN setting IN ('inpatient', 'emergency', 'outpatient') THEN (near / 70 * 10 + place * 3 % 10) * 7 % (${rows} / 35000 * 70)
                              ELSE near / 10 * 10 + place END,
       CASE WHEN setting IN ('laboratory', 'outpatient') OR t % 9 = 0 THEN primary_npi END,
       setting, received - lag, CASE WHEN setting = 'inpatient' THEN received - lag + CAST(least(lag, 1 + u % 5 * (u / 5 % 5)) AS integer) END,
       CAST(received AS timestamp) + CAST(21600 + t % 50400 AS integer) * INTERVAL '1 second',
       CASE WHEN received + wait <= DATE '2025-12-31' THEN received + wait END,
       CASE WHEN received + wait > DATE '2025-12-31' THEN 'pending' WHEN denied THEN 'denied' WHEN t / 7 % 70 = 0 THEN 'reversed' ELSE 'paid' END,
       CASE WHEN denied AND received + wait <= DATE '2025-12-31'
            THEN split_part('Information is missing or incomplete|Service was not approved beforehand|Duplicate of an earlier claim|Not medically necessary|'
                            || 'Another insurer pays first|Filed after the time limit|Member was not covered on the date of service', '|', CAST(1 + u / 25 % 7 * (u / 175 % 8) / 7 AS integer)) END,
       chr(CAST(65 + d % 20 AS integer)) || (10 + d / 20 % 90) || '.' || (d / 1800),
       CASE WHEN e % 5 < 2 OR setting = 'inpatient' THEN chr(CAST(65 + e / 5 % 20 AS integer)) || (10 + e / 100 % 90) || '.' || (e / 9000) END,
       CASE slot WHEN 0 THEN 1 WHEN 1 THEN 1 WHEN 2 THEN 2 WHEN 3 THEN 2 WHEN 4 THEN 3 WHEN 5 THEN 4 WHEN 6 THEN 7 ELSE 12 END,
       CASE WHEN wait > 6 THEN 'examiner' || (s % 20 * (s / 20 % 20)) END, md5(CAST(r AS text))
FROM (SELECT i, slot, r, s, t, u, m.member_id, m.primary_npi, DATE '2023-01-01' + CAST(i * 1096 / (${rows} / 4) AS integer) AS received,
             CAST(1 + s % 12 * (s / 12 % 8) * CASE WHEN s / 96 % 15 = 0 THEN 4 ELSE 1 END / 2 AS integer) AS lag,
             CAST(CASE WHEN t / 11 % 5 = 0 OR slot = 7 THEN 3 + t / 55 % 9 * (t / 495 % 9) ELSE t / 55 % 4 END AS integer) AS wait,
             u / 1400 % 100 < CASE WHEN slot > 5 THEN 14 ELSE 7 END AS denied,
             CASE WHEN slot = 7 AND r / 7 % 6 = 0 THEN 'inpatient' WHEN slot > 5 AND r / 7 % 6 < 3 THEN 'emergency' WHEN slot > 5 THEN 'outpatient'
                  WHEN slot < 2 AND r / 7 % 3 = 0 THEN 'laboratory' WHEN r / 7 % 11 = 0 THEN 'telehealth' ELSE 'office' END AS setting,
             CASE WHEN t / 13 % 12 = 0 THEN t / 156 % 10 ELSE strpos('TX,FL,OH,GA,NC,AZ,TN,CO,OR,NM', m.state) / 3 END AS place,
             CASE WHEN u % 3 > 0 THEN (n * 7919 + u / 3 % 2 * 104729) % 1000 ELSE u / 3 % 1000 END * ((n * 613 + u % 3 * 331) % 1000) * (${rows} / 500) / 1000000 AS near,
             CASE WHEN n % 20 = 0 AND s % 3 > 0 THEN n / 20 % 5 + n / 100 % 8 * 30 ELSE s / 3 % 100 * (s / 300 % 100) * (s / 30000 % 120) / 100 END AS d,
             t / 17 % 245 * (t / 4165 % 245) + t % 5 AS e
      FROM (SELECT i, (i + i / 8 * 48271 % 65537) % 8 AS slot, r, s, r * 1343714438 % 2147483647 AS t, r * 62089911 % 2147483647 AS u,
                   CASE WHEN r % 100 < 35 THEN r / 100 % 1000 * (${rows} / 1200) / 1000 * 20 + s % (1 + ${rows} / 1200000) * 20
                        WHEN r % 100 < 70 THEN r / 100 % (${rows} / 240) * 4 + 1 ELSE r / 100 % (${rows} / 60) END % (${rows} / 60) AS n
            FROM (SELECT i, r, r * 742938285 % 2147483647 AS s
                  FROM (SELECT i, (x * x % 2147483647 * x + i) % 2147483647 AS r
                        FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) * 397204094 + ${seed} * 7368787) % 2147483647 AS x
                              FROM generate_series(0, ${rows} / 4 - 1) AS g(i)) a) b) c) f
      JOIN member m ON m.member_id = f.n) z;

-- Amounts are in cents until the last step. The reinsurer takes a share of large lines.
INSERT INTO claim_line
SELECT claim_id, line_no, served + CAST(coalesce(s % (discharged - served + 1), 0) AS integer), CAST(10000 + v * 13 AS text),
       CASE WHEN s / 31 % 5 = 0 THEN split_part('25,59,26,TC,LT,RT,95', ',', CAST(1 + s / 155 % 7 * (s / 1085 % 8) / 7 AS integer)) END,
       units, cents * (130 + billing_npi % 170 + s % 20) / 100 * 0.01,
       CASE WHEN status = 'denied' THEN 0 WHEN status <> 'pending' THEN cents END * 0.01,
       CASE WHEN status = 'denied' THEN 0 WHEN status <> 'pending' THEN own END * 0.01,
       CASE WHEN status = 'paid' THEN cents - own WHEN status <> 'pending' THEN 0 END * 0.01,
       CASE WHEN status = 'paid' AND cents > 150000 THEN CAST((cents - own) * (17500000 + claim_id % 9973) AS numeric(18,0)) * 0.0000000001 END,
       CASE WHEN status = 'denied' THEN 'Line ' || line_no || ' denied: ' || lower(denial_reason)
            WHEN status = 'paid' AND s % 23 = 0 THEN 'Charge exceeds the contracted fee, reduced under schedule ' || (billing_npi % 400)
            WHEN status = 'paid' AND s % 23 = 1 THEN 'Bundled' END
FROM (SELECT claim_id, line_no, served, discharged, status, denial_reason, billing_npi, s, v, units, cents,
             CASE s / 7 % 4 WHEN 0 THEN 0 WHEN 1 THEN least(cents, 2500) ELSE least(cents / 5, 200000) END AS own
      FROM (SELECT claim_id, line_no, served, discharged, status, denial_reason, billing_npi, s, v, units,
                   units * (60 + v * 7919 % 240) * CASE v / 1000 WHEN 0 THEN 2 WHEN 1 THEN 1 WHEN 2 THEN 2 WHEN 3 THEN 7 WHEN 4 THEN 15 ELSE 40 END
                   * (18 + billing_npi % 13 + CASE WHEN discharged IS NULL THEN 0 ELSE 30 END) AS cents
            FROM (SELECT claim_id, line_no, served, discharged, status, denial_reason, billing_npi, s, CASE WHEN s / 3 % 8 = 0 THEN 2 + s / 24 % 4 * (s / 96 % 3) ELSE 1 END AS units,
                         1000 * CASE WHEN setting = 'laboratory' THEN 1 WHEN setting = 'inpatient' THEN r % 6 WHEN setting = 'telehealth' OR line_no = 1 THEN 0
                                     WHEN setting = 'office' THEN r % 3 ELSE r % 6 * (r / 6 % 7) / 6 END
                         + r / 42 % 100 * (r / 4200 % 100) * (r / 420000 % 100) / 1000 AS v
                  FROM (SELECT a.*, x * x % 2147483647 * x % 2147483647 AS r, x * x % 2147483647 * 742938285 % 2147483647 AS s
                        FROM (SELECT claim_id, line_no, setting, served, discharged, status, denial_reason, billing_npi,
                                     ((claim_id - 4100000000) * 12 + line_no + ${seed}) * 630360016 % 2147483647 AS x
                              FROM claim JOIN generate_series(1, 12) AS g(line_no) ON line_no <= line_count) a) b) c) d) e;

INSERT INTO pharmacy_fill
SELECT 88000000000 + i, n, d.ndc, CASE WHEN s % 30 > 0 THEN 1003000000 + (n * 7919 + s / 30 % 3 * (s / 90 % 2) * 101) % (${rows} / 500) * 37 END,
       CASE WHEN days = 90 AND s % 3 > 0 THEN 'Mail order'
            ELSE split_part('Corner Drug,WellMart,WellMart,Greenleaf Pharmacy', ',', CAST(1 + n % 4 AS integer)) || ' #' || ((n / 3 + s / 7 % 4 / 3 * (s / 28 % 5)) % 900) END,
       DATE '2023-01-01' + CAST(i * 1096 / (${rows} / 3) AS integer), days, days * (1 + k % 4) * 0.5,
       CAST(days * (1 + k % 4) * 0.5 AS numeric(10,3)) * d.unit_price, CASE WHEN d.is_generic THEN s % 3 * 5 ELSE 40 END
FROM (SELECT i, n, s, CASE WHEN s / 11 % 5 = 0 THEN 90 WHEN s / 11 % 5 = 1 THEN 5 + s / 55 % 10 ELSE 30 END AS days,
             CASE WHEN r % 100 < 80 THEN (n / 4 * 31 + s / 13 % 3 * 17) % 61 * (n / 4 % 7 + 1) ELSE s / 13 % 64 * (s / 832 % 64) END AS k
      FROM (SELECT i, r, r * 742938285 % 2147483647 AS s,
                   CASE WHEN r % 100 < 30 THEN r / 100 % (${rows} / 1200) * 20 WHEN r % 100 < 80 THEN r / 100 % (${rows} / 240) * 4 + 1 ELSE r / 100 % (${rows} / 60) END AS n
            FROM (SELECT i, (x * x % 2147483647 * x + i) % 2147483647 AS r
                  FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) * 1226874159 + ${seed} * 7368787) % 2147483647 AS x
                        FROM generate_series(0, ${rows} / 3 - 1) AS g(i)) a) b) c) f
JOIN drug d ON d.ndc = (10000 + k % 97 * 613) || '-' || (1000 + k) || '-' || (10 + k % 7);

INSERT INTO approval
SELECT 'PA' || (claim_id - 4000000000) || '-' || line_no, member_id, service_code, served - CAST(r % 30 AS integer) + 2, served + CAST(20 + r / 30 % 70 AS integer),
       CASE WHEN r / 2100 % 12 = 0 THEN 'refused' WHEN r / 2100 % 12 = 1 THEN 'withdrawn' ELSE 'granted' END
FROM (SELECT c.claim_id, l.line_no, c.member_id, l.service_code, l.served, (c.claim_id * 12 + l.line_no + ${seed}) * 16807 % 2147483647 * 62089911 % 2147483647 AS r
      FROM claim c JOIN claim_line l ON l.claim_id = c.claim_id JOIN service s ON s.service_code = l.service_code
      WHERE s.needs_approval) a
WHERE r / 25200 % 10 > 1;

INSERT INTO case_note
SELECT claim_id * 3 - 12000000000, member_id, CASE WHEN status = 'denied' OR r % 3 > 0 THEN claim_id END,
       received_at + CAST(3600 + r / 3 % 2600000 AS integer) * INTERVAL '1 second',
       CASE WHEN status = 'denied' AND r % 4 = 0 THEN 'appeal' WHEN setting = 'inpatient' THEN 'review' ELSE 'call' END, 'agent' || (s % 25 * (s / 25 % 25)),
       split_part('Member called about|Provider office asked about|Spouse wrote in about|Nurse reviewed|Received a fax concerning', '|', CAST(1 + r / 7 % 5 AS integer))
       || ' the ' || setting || ' claim with reference ' || substr(submitter_ref, 1, 10) || '. ' || coalesce('It was denied: ' || lower(denial_reason) || '. ', '')
       || split_part('||Explained the deductible and the coinsurance. |Caller was upset about a Surprise Bill from an out-of-network doctor. |Asked for the medical records again. |'
                     || 'Injury followed a car accident, so another insurer may be liable. |Member says that the visit never took place. |Says an ATTORNEY has been retained. |'
                     || 'Address and date of birth were confirmed. |Member was hurt at work and has told the employer. |Sent a new card. ', '|', CAST(1 + s / 625 % 11 AS integer))
       || CASE WHEN setting = 'inpatient' OR s / 7 % 6 = 0
               THEN repeat(split_part('Vital signs were stable overnight and the care plan was discussed with the family. |Records show earlier treatment for ' || main_diagnosis
                                      || ' without lasting relief. |Left a message and will try again tomorrow. ', '|', CAST(1 + r / 35 % 3 AS integer))
                           || 'See document ' || md5(CAST(s AS text)) || '. ', CAST(1 + r / 105 % 5 * (r / 525 % 4) AS integer)) ELSE '' END
       || CASE WHEN s % 4 = 0 THEN 'Call back on 555-' || (1000 + s / 4 % 9000) || '.' ELSE 'Closed.' END
FROM (SELECT a.*, x * x % 2147483647 AS r, x * x % 2147483647 * 1343714438 % 2147483647 AS s
      FROM (SELECT claim_id, member_id, status, setting, received_at, submitter_ref, denial_reason, main_diagnosis,
                   (claim_id - 4100000000 + ${seed}) * 784588716 % 2147483647 AS x FROM claim) a) b
WHERE s / 100000 % 100 < CASE WHEN status = 'denied' OR setting = 'inpatient' THEN 60 ELSE 11 END;
