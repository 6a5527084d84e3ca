-- Every value comes from integer arithmetic, so that every engine makes the same rows.

-- A vocabulary of 65,536 words. The commonest are English, as are a few that analysts search for; the rest are made of syllables.
INSERT INTO word
SELECT i, CASE WHEN i <= 32 THEN split_part('the,to,at,and,of,for,in,with,parcel,on,by,left,door,driver,not,box,delivery,customer,please,call,gate,pallet,from,before,after,label,depot,held,open,front,back,office', ',', CAST(i AS integer))
               WHEN i % 200 = 0 AND i <= 1600 THEN split_part('damaged,Refused,leaking,missing,URGENT,crushed,stolen,frozen', ',', CAST(i / 200 AS integer))
               ELSE substr('bcdfghklmnprstvw', CAST(1 + r % 16 AS integer), 1) || substr('aeioueao', CAST(1 + r / 16 % 8 AS integer), 1)
                    || substr('ndrsllmbstckrtngchprvegaditomuxy', CAST(1 + r / 128 % 16 * 2 AS integer), 2)
                    || substr('aeiouyei', CAST(1 + r / 2048 % 8 AS integer), 1)
                    || substr('nterlisandomergalopustinekarbivos', CAST(1 + r / 16384 % 29 AS integer), CAST(r / 500000 % 6 AS integer)) END
FROM (SELECT i, CAST(i AS bigint) * i % 2147483647 * 1583458089 % 2147483647 AS r FROM generate_series(1, 65536) AS g(i)) s;

-- 100,000 sentences of 12 to 28 words. A word's frequency falls with its rank, as in Zipf's law.
INSERT INTO sentence
SELECT i, string_agg(w.spelling, ' ' ORDER BY place)
FROM (SELECT i, place, 1 + r * 1579991152 % 2147483647 % CAST(power(2, 2 + r * 764224382 % 2147483647 % 15) AS bigint) AS word_id
      FROM (SELECT i, place, (x * x % 2147483647 * x + i) % 2147483647 AS r
            FROM (SELECT i, place, (CAST(i * 32 + place AS bigint) * 397204094 + ${seed} * 7368787) % 2147483647 AS x
                  FROM generate_series(0, 99999) AS g(i) CROSS JOIN generate_series(1, 28) AS h(place)
                  WHERE place <= 12 + i % 17) a) b) c
JOIN word w ON w.word_id = c.word_id
GROUP BY i;

INSERT INTO consignee
SELECT i AS consignee_id,
       CAST(md5('account' || i) AS uuid) AS account_uuid,
       upper(substr(w.spelling, 1, 1)) || substr(w.spelling, 2) || ' ' || split_part('Ltd,Stores,Works,Trading,and Sons', ',', CAST(1 + r * 1437671202 % 2147483647 % 5 AS integer)) AS name,
       'contact' || i || '@' || split_part('post,inbox,letters,mailbox,office', ',', CAST(1 + i % 5 AS integer)) || '.example' AS email,
       '+' || (2000000000 + i * 62089911 % 2147483647) AS phone,
       CASE WHEN r * 648563996 % 2147483647 % 2 = 0 THEN 'https://www.' || w.spelling || '.example/' END AS website,
       split_part('household,household,household,retail,industry,health,government', ',', CAST(1 + r * 1692975436 % 2147483647 % 7 AS integer)) AS segment,
       split_part('US,US,US,DE,DE,GB,FR,CN,NL,CA', ',', CAST(1 + r * 869949150 % 2147483647 % 10 AS integer)) AS country,
       'City ' || (r * 1807665179 % 2147483647 % 5000) * (r * 1582723311 % 2147483647 % 5000) / 5000 AS city,
       (1 + r * 1907131032 % 2147483647 % 900) || ' ' || substr(s1.body, 1, 24) AS street,
       DATE '2015-01-01' + CAST(r * 1688920084 % 2147483647 % 3650 AS integer) AS since,
       CASE WHEN r * 1500227407 % 2147483647 % 3 = 0 THEN r * 1238251922 % 2147483647 % 9000000 * 0.01 END AS credit_limit,
       CAST(r * 162288247 % 2147483647 % 1000000 AS double precision) / 1000000 AS churn_risk,
       s1.body || '. ' || s2.body AS profile,
       '{"language":"' || split_part('en,en,de,fr,es', ',', CAST(1 + r * 1904633855 % 2147483647 % 5 AS integer)) || '","notify":"' || split_part('email,sms,none', ',', CAST(1 + r * 1099917037 % 2147483647 % 3 AS integer)) || '","safe_place":"' || substr(s2.body, 1, 40) || '"}' AS preferences
FROM (SELECT i, (x * x % 2147483647 * x + i) % 2147483647 AS r
      FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) * 784588716 + ${seed} * 7368787) % 2147483647 AS x
            FROM generate_series(1, ${rows} / 10) AS g(i)) a) b
LEFT JOIN word w ON w.word_id = 33 + r * 1138939216 % 2147483647 % 65000
LEFT JOIN sentence s1 ON s1.sentence_id = r * 446881873 % 2147483647 % 100000
LEFT JOIN sentence s2 ON s2.sentence_id = r * 1646464873 % 2147483647 % 100000;

-- r is random for each event, and q for each parcel. Events arrive up to six hours late, and one in thirty up to a month late.
INSERT INTO parcel_event
SELECT i AS event_id,
       CAST(md5('event' || i) AS uuid) AS event_uuid,
       'KF' || (10000000000 + parcel * 950706376 % 2147483647) AS tracking_no,
       CAST(md5('order' || parcel) AS uuid) AS order_uuid,
       CASE WHEN r * 1766358331 % 2147483647 % 3 = 0 THEN CAST(md5('session' || r) AS uuid) END AS session_uuid,
       CASE WHEN q % 100 < 30 THEN 1 ELSE 2 + (q / 100 % 1000) * (q / 100000 % 1000) / 200 END AS shipper_id,
       consignee AS consignee_id,
       CASE WHEN q * 634836507 % 2147483647 % 5 = 0 THEN 1 + q * 1493662250 % 2147483647 % (${rows} / 10) END AS payer_id,
       TIMESTAMP '2025-01-01 00:00:00' + CAST(happened AS integer) * INTERVAL '1 second' AS event_time,
       DATE '2025-01-01' + CAST(happened / 86400 AS integer) AS event_date,
       TIMESTAMP '2025-01-01 00:00:00' + CAST(received AS integer) * INTERVAL '1 second' AS received_time,
       DATE '2025-01-01' + CAST(parcel * 6 * 180 / ${rows} + q * 211354012 % 2147483647 % 7 AS integer) AS promised_date,
       split_part('booked,collected,in transit,in transit,in transit,sorted,sorted,at customs,out for delivery,delivered,delivered,exception', ',', CAST(1 + r * 436835654 % 2147483647 % 12 AS integer)) AS status,
       split_part('ground,ground,ground,economy,priority,express', ',', CAST(1 + q * 343107963 % 2147483647 % 6 AS integer)) AS service,
       split_part('api,api,edi,web,mobile,counter', ',', CAST(1 + q * 898420159 % 2147483647 % 6 AS integer)) AS channel,
       'CAR' || (100 + (q * 1107318097 % 2147483647 % 150) * (q * 1964972416 % 2147483647 % 150) / 150) AS carrier_code,
       1 + (r * 629511124 % 2147483647 % 2000) * (r * 917671399 % 2147483647 % 2000) / 2000 AS facility_id,
       'R' || r * 1267717556 % 2147483647 % 900 || '-' || r * 318988355 % 2147483647 % 40 AS route_code,
       CASE WHEN r * 1332529314 % 2147483647 % 2 = 0 THEN upper(substr(md5('van' || r * 635433644 % 2147483647 % 30000), 1, 7)) END AS vehicle_plate,
       CASE WHEN r * 128162508 % 2147483647 % 2 = 0 THEN r * 1670205072 % 2147483647 % 60000 END AS driver_id,
       'SC-' || r * 565423697 % 2147483647 % 50000 AS scanner_serial,
       (3 + r * 976497718 % 2147483647 % 3) || '.' || r * 700183822 % 2147483647 % 12 || '.' || r * 491004504 % 2147483647 % 30 AS firmware,
       (11 + r * 1962854222 % 2147483647 % 200) || '.' || r * 1744382882 % 2147483647 % 256 || '.' || r * 936310264 % 2147483647 % 256 || '.' || r * 442747439 % 2147483647 % 256 AS client_ip,
       'Mozilla/5.0 (' || split_part('Windows NT 10.0; Win64; x64,Linux; Android 14,iPhone; CPU iPhone OS 17_4,Macintosh; Intel Mac OS X 14_4', ',', CAST(1 + r * 1736222395 % 2147483647 % 4 AS integer)) || ') AppleWebKit/537.36 (KHTML, like Gecko) ' || split_part('Chrome,Chrome,Chrome,Edge,Safari,Firefox', ',', CAST(1 + r * 1811860139 % 2147483647 % 6 AS integer)) || '/' || (100 + r * 254472228 % 2147483647 % 30) || '.0.' || r * 398000757 % 2147483647 % 7000 AS user_agent,
       'https://www.' || site.spelling || '.example/' || split_part('track,orders,returns,help/delivery', ',', CAST(1 + r * 1426986382 % 2147483647 % 4 AS integer)) || '/' || topic.spelling || CASE WHEN r * 1425969189 % 2147483647 % 3 = 0 THEN '?order=' || q || '&lang=' || split_part('en,en,de,fr,es', ',', CAST(1 + r * 1055277375 % 2147483647 % 5 AS integer)) ELSE '' END AS page_url,
       CASE WHEN r * 372084531 % 2147483647 % 4 > 0 THEN 'https://' || split_part('mail,www,m,shop', ',', CAST(1 + r * 383985084 % 2147483647 % 4 AS integer)) || '.' || topic.spelling || '.example/search?q=' || replace(substr(s1.body, 1, 30), ' ', '+') || '&utm_source=' || split_part('email,email,sms,push,partner,ads', ',', CAST(1 + r * 103811480 % 2147483647 % 6 AS integer)) || '&utm_campaign=' || site.spelling || '&click=' || r END AS referrer_url,
       'https://labels.kestrel.example/v2/' || q * 1971327445 % 2147483647 % 4096 || '/' || md5('label' || parcel) || '.pdf' AS label_url,
       CASE WHEN r * 111409881 % 2147483647 % 6 = 0 THEN 'https://photos.kestrel.example/' || md5('photo' || i) || '.jpg' END AS photo_url,
       'contact' || consignee || '@' || split_part('post,inbox,letters,Mailbox,office', ',', CAST(1 + consignee % 5 AS integer)) || '.example' AS contact_email,
       CASE WHEN q * 549804157 % 2147483647 % 3 > 0 THEN '+' || (2000000000 + consignee * 62089911 % 2147483647) END AS contact_phone,
       (1 + q * 1761279829 % 2147483647 % 900) || ' ' || substr(s2.body, 1, 24) || ' ' || split_part('Road,Street,Lane,Way', ',', CAST(1 + q * 562742284 % 2147483647 % 4 AS integer)) AS origin_street,
       'City ' || (q * 456173996 % 2147483647 % 5000) * (q * 1973481408 % 2147483647 % 5000) / 5000 AS origin_city,
       CAST(10000 + q * 457522694 % 2147483647 % 90000 AS text) AS origin_postcode,
       split_part('US,US,US,US,DE,DE,GB,FR,CN,CN,NL,CA,MX,JP,IN,BR', ',', CAST(1 + q * 721278126 % 2147483647 % 16 AS integer)) AS origin_country,
       CAST(q * 773561181 % 2147483647 % 120000000 - 50000000 AS double precision) / 1000000 AS origin_latitude,
       CAST(q * 527111572 % 2147483647 % 360000000 - 180000000 AS double precision) / 1000000 AS origin_longitude,
       (1 + q * 1257973579 % 2147483647 % 900) || ' ' || substr(s3.body, 1, 24) || ' ' || split_part('Road,Street,Lane,Way', ',', CAST(1 + q * 1981451079 % 2147483647 % 4 AS integer)) AS destination_street,
       'City ' || (q * 1555629858 % 2147483647 % 5000) * (q * 1443745360 % 2147483647 % 5000) / 5000 AS destination_city,
       CAST(10000 + q * 539760661 % 2147483647 % 90000 AS text) AS destination_postcode,
       split_part('US,US,US,US,DE,DE,GB,FR,CN,CN,NL,CA,MX,JP,IN,BR', ',', CAST(1 + q * 490130486 % 2147483647 % 16 AS integer)) AS destination_country,
       CAST(q * 1583142283 % 2147483647 % 120000000 - 50000000 AS double precision) / 1000000 AS destination_latitude,
       CAST(q * 522794525 % 2147483647 % 360000000 - 180000000 AS double precision) / 1000000 AS destination_longitude,
       CAST(r * 922966187 % 2147483647 % 120000000 - 50000000 AS double precision) / 1000000 AS latitude,
       CAST(r * 741644280 % 2147483647 % 360000000 - 180000000 AS double precision) / 1000000 AS longitude,
       CAST(r * 146321678 % 2147483647 % 60000000 AS double precision) / 1000000 AS gps_error_m,
       CASE WHEN r * 875649477 % 2147483647 % 2 = 0 THEN CAST(r * 991005384 % 2147483647 % 120000000 AS double precision) / 1000000 END AS speed_kmh,
       CASE WHEN r * 456387904 % 2147483647 % 2 = 0 THEN CAST(r * 412892466 % 2147483647 % 360000000 AS double precision) / 1000000 END AS heading,
       CAST(r * 666531838 % 2147483647 % 1000000 AS double precision) / 1000000 AS battery,
       CAST(r * 239886464 % 2147483647 % 70000000 - 120000000 AS double precision) / 1000000 AS signal_dbm,
       CASE WHEN r * 812652084 % 2147483647 % 8 = 0 THEN CAST(r * 747163737 % 2147483647 % 60000000 - 25000000 AS double precision) / 1000000 END AS temperature_c,
       CASE WHEN r * 1855353794 % 2147483647 % 8 = 0 THEN CAST(r * 1395168855 % 2147483647 % 100000000 AS double precision) / 1000000 END AS humidity,
       CASE WHEN r * 1358728775 % 2147483647 % 25 = 0 THEN CAST(r * 107265190 % 2147483647 % 30000000 AS double precision) / 1000000 END AS shock_g,
       CASE WHEN r * 1379855051 % 2147483647 % 25 = 0 THEN CAST(r * 1555852709 % 2147483647 % 90000000 AS double precision) / 1000000 END AS tilt,
       CAST(r * 1619722965 % 2147483647 % 200000000 AS double precision) / 1000000 AS eta_hours,
       CAST(r * 825627996 % 2147483647 % 1000000 AS double precision) / 1000000 AS late_risk,
       CAST(r * 241782131 % 2147483647 % 1000000 AS double precision) / 1000000 AS fraud_score,
       CAST(r * 765629587 % 2147483647 % 90000000 AS double precision) / 1000000 AS co2_kg,
       CAST(r * 863111221 % 2147483647 % 2000000000 AS double precision) / 1000000 AS distance_km,
       q * 1857754189 % 2147483647 % 90000 * 0.01 AS weight_kg,
       5 + q * 757267987 % 2147483647 % 150 AS length_cm,
       5 + q * 1132392418 % 2147483647 % 150 AS width_cm,
       5 + q * 1595550152 % 2147483647 % 150 AS height_cm,
       1 + (q * 778160543 % 2147483647 % 5) * (q * 496797507 % 2147483647 % 5) / 3 AS pieces,
       1 + r * 1133408623 % 2147483647 % 20 / 17 AS attempt,
       CASE WHEN r * 1114768378 % 2147483647 % 4 = 0 THEN (r * 1613265449 % 2147483647 % 60) * (r * 478215002 % 2147483647 % 60) END AS delay_minutes,
       r * 222408569 % 2147483647 % 40000 AS dwell_seconds,
       split_part('USD,USD,USD,EUR,EUR,GBP', ',', CAST(1 + q * 650146303 % 2147483647 % 6 AS integer)) AS currency,
       q * 149103411 % 2147483647 % 80000 * 0.01 AS freight_charge,
       q * 1710172544 % 2147483647 % 7000 * 0.01 AS fuel_charge,
       q * 868034777 % 2147483647 % 2000000 * 0.01 AS declared_value,
       CASE WHEN r * 1914367901 % 2147483647 % 9 = 0 THEN r * 968214940 % 2147483647 % 90000 * 0.01 END AS duty,
       CASE WHEN r * 138799732 % 2147483647 % 3 = 0 THEN r * 1279110135 % 2147483647 % 40000 * 0.01 END AS tax,
       CASE WHEN r * 1791655123 % 2147483647 % 12 = 0 THEN r * 999424644 % 2147483647 % 9000 * 0.01 END AS insurance,
       CASE WHEN r * 886375172 % 2147483647 % 7 = 0 THEN r * 908238574 % 2147483647 % 6000 * 0.01 END AS discount,
       CASE WHEN r * 1342359718 % 2147483647 % 40 = 0 THEN r * 1906536466 % 2147483647 % 150000 * 0.01 END AS cash_on_delivery,
       CASE WHEN r * 119495690 % 2147483647 % 60 = 0 THEN r * 1072428392 % 2147483647 % 20000 * 0.01 END AS storage_fee,
       CASE WHEN r * 200345723 % 2147483647 % 150 = 0 THEN r * 1619899294 % 2147483647 % 500000 * 0.01 END AS claim_amount,
       q * 488521639 % 2147483647 % 8 = 0 AS is_fragile,
       q * 1439413523 % 2147483647 % 70 = 0 AS is_hazardous,
       q * 522027072 % 2147483647 % 14 = 0 AS is_return,
       q * 355594699 % 2147483647 % 3 = 0 AS needs_signature,
       q * 1722931593 % 2147483647 % 2 = 0 AS is_residential,
       CASE WHEN r * 628467359 % 2147483647 % 12 = 0 THEN 'E' || (r * 1859848162 % 2147483647 % 30) * (r * 1092578459 % 2147483647 % 30) / 10 END AS exception_code,
       CASE WHEN r * 839554316 % 2147483647 % 9 = 0 THEN (1000 + q * 1200576813 % 2147483647 % 8700) || '.' || (10 + q * 861912601 % 2147483647 % 90) END AS tariff_code,
       CASE WHEN r * 1226788584 % 2147483647 % 9 = 0 THEN 'MRN' || q * 638790661 % 2147483647 END AS customs_entry,
       CASE WHEN r * 1765594798 % 2147483647 % 15 = 0 THEN 'KSTU' || (1000000 + r * 1093962298 % 2147483647 % 9000000) END AS container_no,
       CASE WHEN r * 332041770 % 2147483647 % 20 = 0 THEN 'KF' || r * 1366507197 % 2147483647 % 3000 END AS flight_no,
       CASE WHEN r * 1707172576 % 2147483647 % 150 = 0 THEN 'CLM-' || r END AS claim_no,
       CASE WHEN r * 1777157133 % 2147483647 % 30 = 0 THEN upper(site.spelling) || r * 1812031256 % 2147483647 % 50 END AS promo_code,
       CASE WHEN r * 888764761 % 2147483647 % 18 = 0 THEN r * 1946179499 % 2147483647 % 20000 END AS locker_id,
       CASE WHEN r * 735362688 % 2147483647 % 6 = 0 THEN upper(substr(topic.spelling, 1, 1)) || '. ' || site.spelling END AS signed_by,
       CASE WHEN r * 178665716 % 2147483647 % 35 = 0 THEN 1 + r * 1029810350 % 2147483647 % 5 END AS rating,
       CASE WHEN r * 295807279 % 2147483647 % 9 = 0 THEN DATE '2025-01-01' + CAST(happened / 86400 + r * 547714682 % 2147483647 % 5 AS integer) END AS cleared_date,
       CASE WHEN q * 831734733 % 2147483647 % 2 = 0 THEN 'PO/' || q * 1201401524 % 2147483647 % 900 || '/' || q * 1411742159 % 2147483647 % 1000000 END AS purchase_order,
       site.spelling || ',' || topic.spelling || ',' || split_part('b2b,b2c,gift,bulk,sample,spare', ',', CAST(1 + r * 878732302 % 2147483647 % 6 AS integer)) || CASE WHEN r * 418247700 % 2147483647 % 4 = 0 THEN ',rush' ELSE '' END AS tags,
       s4.body || ' ' || s5.body AS goods_description,
       s6.body || '. ' || s7.body || CASE WHEN r * 830057528 % 2147483647 % 5 = 0 THEN '. Ticket TK-' || r * 692010497 % 2147483647 % 1000000 || ' opened' ELSE '' END || '. ' || s8.body AS handling_note,
       CASE WHEN r * 1608836476 % 2147483647 % 3 > 0 THEN upper(substr(s9.body, 1, 1)) || substr(s9.body, 2) END AS delivery_instructions,
       CASE WHEN r * 1270687911 % 2147483647 % 10 = 0 THEN s3.body || '! ' || s1.body || '. ' || s2.body END AS customer_comment,
       '{"version":' || (1 + r * 297726006 % 2147483647 % 3) || ',"device":{"id":"' || substr(md5('device' || r * 770982049 % 2147483647 % 50000), 1, 16) || '","os":"' || split_part('android,android,ios,linux', ',', CAST(1 + r * 1573100412 % 2147483647 % 4 AS integer))
           || '","uptime":' || r * 780322790 % 2147483647 % 900000 || '},"gate":' || r * 757497371 % 2147483647 % 80 || ',"latency_ms":' || (r * 481130622 % 2147483647 % 70) * (r * 1815353280 % 2147483647 % 70)
           || ',"items":[{"sku":"' || q * 267925135 % 2147483647 % 4000000 || '","quantity":' || (1 + q * 1446055147 % 2147483647 % 9) || ',"name":"' || substr(s2.body, 25, 50) || '"}]'
           || CASE WHEN r * 419691685 % 2147483647 % 25 = 0 THEN ',"error":"' || split_part('timeout,checksum,unreadable,duplicate', ',', CAST(1 + r * 1648625707 % 2147483647 % 4 AS integer)) || '"' ELSE '' END
           || ',"trace":"' || md5('trace' || i) || '","message":"' || s10.body || '"}' AS payload
FROM (SELECT *, 1 + q * 204264990 % 2147483647 % (${rows} / 10) AS consignee,
             greatest(0, received - r * 273856474 % 2147483647 % CASE WHEN r % 30 = 0 THEN 2592000 ELSE 21600 END) AS happened
      FROM (SELECT *, ((parcel + ${seed}) * 742938285 % 2147483647) * (parcel * 1343714438 % 2147483647) % 2147483647 AS q
            FROM (SELECT i, r, 1 + (i + r / 7 % (${rows} / 50)) / 6 AS parcel, 21600 + i * 15552000 / ${rows} AS received
                  FROM (SELECT i, (x * x % 2147483647 * x + i) % 2147483647 AS r
                        FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) * 397204094 + ${seed} * 7368787) % 2147483647 AS x
                              FROM generate_series(1, ${rows}) AS g(i)) a) b) c) d) e
LEFT JOIN word site ON site.word_id = 32 + 1 + q * 1389884357 % 2147483647 % 4096 % CAST(power(2, 2 + q * 1245748543 % 2147483647 % 15) AS bigint)
LEFT JOIN word topic ON topic.word_id = 1 + r * 971637891 % 2147483647 % CAST(power(2, 2 + r * 168346854 % 2147483647 % 15) AS bigint)
LEFT JOIN sentence s1 ON s1.sentence_id = r * 609676476 % 2147483647 % 100000
LEFT JOIN sentence s2 ON s2.sentence_id = q * 1690337249 % 2147483647 % 100000
LEFT JOIN sentence s3 ON s3.sentence_id = q * 1375519871 % 2147483647 % 100000
LEFT JOIN sentence s4 ON s4.sentence_id = q * 838375528 % 2147483647 % 100000
LEFT JOIN sentence s5 ON s5.sentence_id = q * 1874456104 % 2147483647 % 100000
LEFT JOIN sentence s6 ON s6.sentence_id = r * 637319430 % 2147483647 % 100000
LEFT JOIN sentence s7 ON s7.sentence_id = r * 1078533347 % 2147483647 % 100000
LEFT JOIN sentence s8 ON s8.sentence_id = r * 1497939788 % 2147483647 % 100000
LEFT JOIN sentence s9 ON s9.sentence_id = r * 1005716874 % 2147483647 % 100000
LEFT JOIN sentence s10 ON s10.sentence_id = r * 412735950 % 2147483647 % 100000;
