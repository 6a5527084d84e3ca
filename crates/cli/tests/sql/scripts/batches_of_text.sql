-- Functions that write a whole batch's text into one buffer, or search it at once, over rows that are NULL, empty and not ASCII.
CREATE TABLE phrase (id int, t text, d text, c char(6)) DISTRIBUTED BY (id);
INSERT INTO phrase SELECT n, t, (ARRAY[',', 'é', ',,', '', NULL, 'ab', ' '])[1 + n % 7], left(t, 3)
FROM (SELECT n, CASE WHEN n % 11 > 0 THEN translate(left(md5(n::text) || md5(n::text), n % 50), '0123456789', ',,é É𝄞AB' || chr(2) || chr(1)) END AS t
      FROM generate_series(1, 400) n) s;
SELECT id, lower(t), upper(t), initcap(t), reverse(t), lower(c), t || d, concat(t, id, c, NULL, id > 9), concat_ws(d, t, NULL, id, '') FROM phrase;
SELECT id, replace(t, d, '<>'), replace(t, ',', ''), replace(t, d, '_'), replace(t, ',,', 'é'), strpos(t, d), strpos(t, 'é'), strpos(t, '') FROM phrase;
SELECT id, split_part(t, d, 2), split_part(t, d, -1), split_part(t, ',', 3), split_part(t, ',,', -2) FROM phrase;
SELECT split_part(t, ',', 0) FROM phrase;
SELECT id, string_to_array(t, d), string_to_array(t, ',', ''), cardinality(string_to_array(t, d)), cardinality(string_to_array(t, ',', '')),
    (string_to_array(t, ','))[2], array_to_string(string_to_array(t, ',', ''), d), array_to_string(string_to_array(t, ',', ''), '|', d),
    array_to_string(ARRAY[id, NULL, 2], d, '*'), array_to_string(ARRAY[c, NULL], '|') FROM phrase;
SELECT id, unnest(string_to_array(t, ',', '')), unnest(string_to_array(t, d)), unnest(ARRAY['x', 'y']) FROM phrase;
SELECT id, cardinality(ARRAY[decode(md5(t), 'hex'), '\x00ff00', NULL]), unnest(ARRAY['\x00'::bytea, '\x0102030405060708090a0b0c0d0e0f1000ff']) FROM phrase WHERE id < 30;
SELECT id, t LIKE '%a_b%', t LIKE '%_é_%,%', t ILIKE '%A_É%', t NOT LIKE '%,__%b_', t LIKE '%__%' FROM phrase;
SELECT id, regexp_replace(t, '(.),(.?)', '\2\\\x\1\&\9\', 'g'), regexp_match(t, '(é)|(,)(.*?)a'), regexp_split_to_array(t, '[, ]+'),
    regexp_replace(t, '[^a-f]', '.', 'g'), regexp_replace(t, 'é{1,2}', '.', 3, 2), regexp_instr(t, '\W+', 45) FROM phrase;

-- What several expressions have in common is computed once, but never for a row that reaches none of them.
SELECT id, CASE WHEN id % 5 > 0 THEN 100 / (id % 5) END, CASE WHEN id % 5 > 3 THEN 100 / (id % 5) ELSE id % 5 END,
    CASE WHEN lower(t) LIKE 'a%' THEN 'first' WHEN lower(t) LIKE '%b' THEN 'last' END, CASE WHEN id % 9 = 0 THEN md5(lower(t)) END FROM phrase;
SELECT CASE WHEN id % 5 > 0 THEN 100 / (id % 5) END, 100 / (id % 5) FROM phrase;
SELECT upper(d), count(*) FILTER (WHERE upper(d) = ','), sum(CASE WHEN length(t) > 9 THEN length(t) END), max(length(t)) FROM phrase GROUP BY 1;

CREATE TABLE reading (id int, x float8, at timestamp, u uuid) DISTRIBUTED BY (id);
INSERT INTO reading SELECT n, CASE WHEN n % 13 > 0 THEN ((n * 7919 % 2001 - 1000) || 'e' || (n % 24 - 12))::float8 / (1 + n % 4) END,
    timestamp '0001-01-01' + (n - 9) * interval '2711 days 01:07:03.0012', md5(n::text)::uuid FROM generate_series(1, 400) n;
SELECT id, x::numeric, x::real::numeric, x::numeric(20,3), x::text, x::real::varchar, x::bigint, (x > 0)::int, x::numeric(20,3)::text FROM reading;
SELECT id, round(x::numeric, 2), floor(x::numeric(18,3)), ceil(x::numeric(18,3)), trunc(x::numeric(18,3)), (x > 0)::text FROM reading;
SELECT id, exp((id - 200) / 13.0::numeric(3,1))::numeric(30,9), power(1.05, id * 0.37), power(1.0025, id), power(id * 0.25, -1.5) FROM reading;
SELECT id, x::int FROM reading WHERE abs(x) < 2e9;
SELECT x::int FROM reading;
SELECT x::numeric(9,2) FROM reading;
SELECT (x * 1e9)::bigint FROM reading;
SELECT id, at::text, at::date::text, at::time::text, u::text, (at - timestamp '2000-01-01')::text FROM reading;
SELECT id, to_char(at, 'YYYY-MM-DD HH24:MI:SS.US é "Q"Q FMDDth FMMonth MONTH dy rm BC y,yyyTH'),
    to_char(timestamp '1500-01-01' - at, 'DD HH24:MI:SS MS FMMI') FROM reading;
