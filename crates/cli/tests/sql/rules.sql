-- When each rule must and must not fire. A case that must not is a near miss, where the rule would be wrong or useless.

CREATE TABLE fact (id int, k int, d int, hot int, sparse int, v bigint, amount numeric(12,2), tag text, day date, at timestamp)
    DISTRIBUTED BY (id);
INSERT INTO fact SELECT n, (n * 7919::bigint % 30011)::int, n * 31 % 100, CASE WHEN n % 10 < 7 THEN 1 ELSE n END, CASE WHEN n % 2 = 0 THEN n END,
    n * 1000000007::bigint, CASE WHEN n % 7 > 0 THEN n % 1000 * 0.25 END, 'tag ' || n % 10, date '2024-01-01' + n % 500,
    timestamp '2024-01-01' + n * interval '10 minutes'
FROM generate_series(1, 60000) n;
CREATE TABLE dim (id int, grp int, low int, high int, name text) DISTRIBUTED BY (id);
INSERT INTO dim SELECT n, n % 5, 10 * n, 10 * n + 9, 'name ' || n FROM generate_series(0, 99) n;
CREATE TABLE tiny (a int, b int) DISTRIBUTED BY (a);
INSERT INTO tiny VALUES (1, 1), (2, 0), (3, NULL), (4, 2), (NULL, 7), (200, 2);
CREATE TABLE everywhere (a int) DISTRIBUTED REPLICATED;
INSERT INTO everywhere SELECT generate_series(1, 1000);
CREATE TABLE long (id int, g int) DISTRIBUTED BY (id);
INSERT INTO long SELECT n, n % 3 FROM generate_series(1, 300000) n;
CREATE TABLE lopsided (id int, owner int) DISTRIBUTED BY (id);
INSERT INTO lopsided SELECT n, CASE WHEN n % 20 < 11 THEN 0 WHEN n % 1000 < 999 THEN n % 5000 END FROM generate_series(1, 500000) n;
CREATE TABLE notes (id int, topic int, body text) DISTRIBUTED BY (id);
INSERT INTO notes SELECT n, (n * 7919::bigint % 100003)::int, repeat(md5((n % 150000)::text), 6) FROM generate_series(1, 200000) n;
CREATE TABLE months (id int, day date) PARTITION BY RANGE (day) DISTRIBUTED BY (id);
CREATE TABLE january PARTITION OF months FOR VALUES FROM ('2024-01-01') TO ('2024-02-01');
CREATE TABLE other_months PARTITION OF months DEFAULT;
INSERT INTO months SELECT n, date '2024-01-01' + n FROM generate_series(0, 99) n;
CREATE FUNCTION halved(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN IF n > 1 THEN RETURN n / 2; END IF; RETURN n; END';
CREATE FUNCTION reported(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE DEBUG 'called'; RETURN n; END $$;
CREATE VIEW masked WITH (security_barrier) AS SELECT a, b FROM tiny WHERE b IN (SELECT a FROM everywhere);
ANALYZE;

-- Simplification of expressions.

-- fires: constant_folding
SELECT a + (1 + 2) FROM tiny;
-- does not fire: constant_folding
SELECT random() IS NULL, CASE WHEN a < 0 THEN length(a::text) END FROM tiny;
-- fires: null_propagation
SELECT a + NULL::int, a = NULL::int FROM tiny;
-- does not fire: null_propagation
SELECT greatest(a, NULL::int) FROM tiny;
-- fires: dead_branch_elimination
SELECT CASE WHEN false THEN a ELSE b END, coalesce(a, 1, b) FROM tiny;
-- does not fire: dead_branch_elimination
SELECT CASE WHEN a > 1 THEN a ELSE b END, coalesce(a, b, 1) FROM tiny;
-- fires: negation_pushdown
SELECT NOT (a > 1 AND b < 2) FROM tiny;
-- does not fire: negation_pushdown
SELECT a IS DISTINCT FROM b FROM tiny;
-- fires: boolean_simplification
SELECT a > 1 AND true AND a > 1 FROM tiny;
-- does not fire: boolean_simplification
SELECT a > 1 AND NULL::boolean, random() < a::float8 - 1000 OR random() < a::float8 - 1000 FROM tiny;
-- fires: common_conjunct_factoring
SELECT * FROM tiny WHERE b > 0 AND a = 1 OR b > 0 AND a = 4;
-- The division can fail, so it stays behind the conjunct that may guard it.
-- does not fire: common_conjunct_factoring
SELECT * FROM tiny WHERE b = 1 AND 9 / a > 0 OR b = 2 AND 9 / a > 0;
-- fires: cast_unwrapping
SELECT * FROM tiny WHERE a < 2.5;
-- does not fire: cast_unwrapping
SELECT count(*) FROM fact WHERE amount::int = 3;
-- fires: period_to_range
SELECT count(*) FROM fact WHERE date_trunc('month', at) = '2024-03-01';
-- does not fire: period_to_range
SELECT count(*) FROM fact WHERE extract(month FROM at) = 3;
-- fires: rounded_float_cast
SELECT round((a / 8::float8)::numeric, 2), round((a / 2::float8)::numeric) FROM tiny;
-- does not fire: rounded_float_cast
SELECT round((a * 7.5::float8)::numeric, -1), trunc((a / 8::float8)::numeric, 2) FROM tiny;
-- fires: compiled_functions
SELECT halved(a) FROM tiny;
-- does not fire: compiled_functions
SELECT reported(a), halved(6) FROM tiny;

-- Rewrites of the logical plan.

-- fires: speculative_subqueries
SELECT a, CASE WHEN a > 2 THEN (SELECT max(low) FROM dim WHERE grp = b) END FROM tiny;
-- does not fire: speculative_subqueries
SELECT a, low FROM tiny JOIN dim ON grp = b;
-- fires: subquery_after_limit
SELECT id, (SELECT max(low) FROM dim WHERE low > fact.d) FROM fact ORDER BY k DESC, id LIMIT 3;
-- does not fire: subquery_after_limit
SELECT a, (SELECT max(low) FROM dim WHERE grp = b) FROM tiny ORDER BY 2, 1 LIMIT 3;
-- fires: lateral_flattening
SELECT a, x FROM tiny, LATERAL (SELECT low + a AS x FROM dim WHERE grp = b) l;
-- does not fire: lateral_flattening
SELECT a, x FROM tiny, LATERAL (SELECT low AS x FROM dim WHERE grp = b UNION ALL SELECT a) l;
-- fires: predicate_lifting
SELECT a, (SELECT count(*) FROM dim WHERE grp = b), EXISTS (SELECT FROM dim WHERE low < a) FROM tiny;
-- An inequality cannot rise through a grouping.
-- does not fire: predicate_lifting
SELECT a, (SELECT count(*) FROM dim WHERE grp + b < 4) FROM tiny;
-- fires: any_to_extremes
SELECT a, a > ALL (SELECT b FROM tiny), a <> ANY (SELECT grp FROM dim) FROM tiny;
-- does not fire: any_to_extremes
SELECT a, a = ANY (SELECT b FROM tiny) FROM tiny;
-- fires: two_valued_in
SELECT a FROM tiny WHERE a IN (SELECT b FROM tiny);
-- does not fire: two_valued_in
SELECT a FROM tiny WHERE a NOT IN (SELECT b FROM tiny);
-- fires: subplan_copying
SELECT a, a IN (SELECT b FROM tiny) FROM tiny;
-- Two copies of a limit might keep different rows.
-- does not fire: subplan_copying
SELECT a, a IN (SELECT b FROM tiny ORDER BY b LIMIT 3) FROM tiny;
-- fires: limit_before_inequality
SELECT a, (SELECT low FROM dim WHERE low > a * 10 ORDER BY low DESC LIMIT 1) FROM tiny;
-- does not fire: limit_before_inequality
SELECT a, (SELECT low FROM dim WHERE low > a * 10 ORDER BY low LIMIT 1) FROM tiny;
-- fires: array_agg_top_n
SELECT d, (array_agg(tag ORDER BY k, id))[2], count(*) FROM fact GROUP BY d;
-- does not fire: array_agg_top_n
SELECT grp, (array_agg(name ORDER BY id))[1], cardinality(array_agg(name ORDER BY id)) FROM dim GROUP BY grp;
-- fires: sum_without_zeros
SELECT sum(CASE WHEN d < 5 THEN amount ELSE 0 END) FROM fact WHERE d IN (SELECT a FROM tiny);
-- fires: sum_without_zeros
SELECT id % 7, sum(coalesce(amount, 0)), sum(CASE WHEN d < 5 THEN amount ELSE 0 END), sum(CASE WHEN d < 0 THEN amount ELSE 0 END),
    sum(CASE WHEN d >= 0 THEN amount ELSE 0 END) FILTER (WHERE k > 9), avg(coalesce(amount, 0))::numeric(9,4)
FROM fact GROUP BY ROLLUP (1);
-- does not fire: sum_without_zeros
SELECT sum(coalesce(amount, 1)), sum(DISTINCT coalesce(amount, 0)) FROM fact;
-- fires: split_scales
SELECT id % 7, sum(coalesce(amount, 0) + coalesce(sparse * 0.5, 0)), max(coalesce(amount, -1)) FROM fact GROUP BY 1;
-- fires: split_scales
SELECT count(*) FROM fact WHERE amount IN (3, 4.5, NULL);
-- does not fire: split_scales
SELECT sum(coalesce(amount / 3, 0)) FROM fact;
-- fires: descriptions_last
SELECT n.id, n.body, count(DISTINCT l.owner), count(*) FROM lopsided l JOIN notes n ON n.id = l.owner GROUP BY 1, 2 ORDER BY 4 DESC, 1 LIMIT 9;
-- does not fire: descriptions_last
SELECT n.body, count(DISTINCT l.id % 5) FROM lopsided l JOIN notes n ON n.id = l.owner GROUP BY 1 ORDER BY 1 LIMIT 9;
-- fires: window_merging
SELECT id, sum(d) OVER (PARTITION BY hot ORDER BY id), count(sparse) OVER (PARTITION BY hot) FROM fact WHERE id < 3000;
-- does not fire: window_merging
SELECT id, sum(d) OVER (PARTITION BY hot ORDER BY id), count(sparse) OVER (PARTITION BY hot, d) FROM fact WHERE id < 3000;
-- fires: common_key_group_split
SELECT owner, percentile_disc(0.3) WITHIN GROUP (ORDER BY id), percentile_cont(0.5) WITHIN GROUP (ORDER BY id % 1000 DESC), count(*) FROM lopsided GROUP BY 1;
-- does not fire: common_key_group_split
SELECT g, percentile_disc(0.3) WITHIN GROUP (ORDER BY id) FROM long GROUP BY 1;
-- fires: conditional_aggregates
SELECT d, sum(CASE WHEN k < 300 THEN sparse ELSE 0 END), max(CASE WHEN d > 4 THEN -sparse ELSE -7 END), count(CASE WHEN k < 99 THEN tag END) FROM fact GROUP BY d;
-- does not fire: conditional_aggregates
SELECT d, sum(CASE WHEN k < 300 THEN sparse ELSE 1 END), count(CASE WHEN k < 99 THEN sparse ELSE 0 END) FROM fact GROUP BY d;
-- fires: sum_offset_factoring
SELECT d, sum(sparse + 1), sum(2 + sparse), sum(sparse - 3), sum(v + 1), sum(v - 2), sum(v + 9000000000000000000) FROM fact GROUP BY d;
-- does not fire: sum_offset_factoring
SELECT sum(d + 1), sum(d + 2), sum(3 - d), sum(DISTINCT d + 4), sum(d + 5) FILTER (WHERE id > 9) FROM fact;
-- fires: distinct_aggregate_expansion
SELECT grp, count(DISTINCT low), sum(DISTINCT id % 3), count(*) FROM dim GROUP BY grp;
-- does not fire: distinct_aggregate_expansion
SELECT string_agg(DISTINCT name, ',' ORDER BY name), min(DISTINCT id) FROM dim;
-- fires: grouping_set_reuse
SELECT a, b, count(*) FROM tiny GROUP BY CUBE (a, b);
-- does not fire: grouping_set_reuse
SELECT a, count(DISTINCT b) FROM tiny GROUP BY ROLLUP (a);
-- fires: distinct_grouping_set_reuse
SELECT tag, d % 3, count(DISTINCT sparse), sum(DISTINCT sparse), count(*), max(amount) FROM fact GROUP BY CUBE (tag, d % 3);
-- fires: distinct_grouping_set_reuse
SELECT a, count(DISTINCT a) FILTER (WHERE b > 0), count(*) FROM tiny WHERE a + b < 0 GROUP BY ROLLUP (a);
-- does not fire: distinct_grouping_set_reuse
SELECT a, count(DISTINCT b), count(DISTINCT a + b) FROM tiny GROUP BY ROLLUP (a);
-- fires: cte_inlining
WITH w AS MATERIALIZED (SELECT b, count(*) FROM tiny GROUP BY b) SELECT * FROM w;
-- does not fire: cte_inlining
WITH w AS (SELECT b, count(*) FROM tiny GROUP BY b) SELECT * FROM w x, w y;
-- fires: cte_duplication
WITH w AS (SELECT a FROM tiny WHERE b > 0) SELECT * FROM w x, w y;
-- does not fire: cte_duplication
WITH w AS (SELECT random() AS r FROM tiny) SELECT count(*) FROM w x JOIN w y USING (r);
-- fires: cte_copying
WITH w AS (SELECT x.owner, x.id % 7 AS n FROM lopsided x JOIN long y ON x.owner = y.id)
SELECT a FROM tiny WHERE a IN (SELECT owner FROM w) AND a IN (SELECT owner FROM w WHERE n = 1);
-- Both readers want all of it.
-- does not fire: cte_copying
WITH w AS (SELECT owner, count(*) AS n FROM lopsided GROUP BY 1) SELECT count(*) FROM w x JOIN w y USING (owner) WHERE x.n = y.n;
SET ledgerline.exaggeration = 5;
-- fires: grouping_merging
SELECT owner, x.n, y.s FROM (SELECT owner, count(*) AS n FROM lopsided WHERE id > 4000 GROUP BY 1) x
FULL JOIN (SELECT owner, sum(id) AS s FROM lopsided WHERE id < 490000 AND owner <> 11 GROUP BY 1) y USING (owner)
FULL JOIN (SELECT owner, max(id) FROM lopsided GROUP BY 1) z USING (owner);
SET ledgerline.exaggeration = 5;
-- The division must not meet the other grouping's rows.
-- does not fire: grouping_merging
SELECT owner, x.n, y.s FROM (SELECT owner, count(*) AS n FROM lopsided GROUP BY 1) x
JOIN (SELECT owner, sum(id / owner) AS s FROM lopsided WHERE owner > 0 GROUP BY 1) y USING (owner);
-- fires: outer_join_simplification
SELECT a, name FROM tiny FULL JOIN dim ON a = id WHERE grp > 1;
-- does not fire: outer_join_simplification
SELECT a, name FROM tiny LEFT JOIN dim ON a = id WHERE coalesce(grp, 2) > 1;
-- fires: single_row_check_elimination
SELECT a, (SELECT n FROM (SELECT grp, count(*) AS n FROM dim GROUP BY grp) g WHERE grp = a) FROM tiny;
-- does not fire: single_row_check_elimination
SELECT a, (SELECT name FROM dim WHERE id = a) FROM tiny;
-- fires: predicate_pushdown
SELECT * FROM (SELECT grp, count(*) FROM dim GROUP BY grp) g WHERE grp > 2;
-- does not fire: predicate_pushdown
SELECT grp FROM dim GROUP BY grp HAVING count(*) > 2;
-- fires: disjunction_pushdown
SELECT a, id FROM tiny JOIN dim ON a = id WHERE b = 1 AND grp = 1 OR b = 2 AND grp = 4;
-- does not fire: disjunction_pushdown
SELECT a, id FROM tiny JOIN dim ON a = id WHERE b = 1 OR grp = 4;
-- fires: transitive_predicates
SELECT a, name FROM tiny JOIN dim ON a = id WHERE a < 3;
-- does not fire: transitive_predicates
SELECT a, name FROM tiny LEFT JOIN (SELECT * FROM dim WHERE id < 3) d ON a = id;
-- fires: cte_predicate_pushdown
WITH w AS (SELECT grp, count(*) FROM dim GROUP BY grp) SELECT * FROM w x, w y WHERE x.grp = 1 AND y.grp = 2;
-- does not fire: cte_predicate_pushdown
WITH w AS (SELECT grp, count(*) FROM dim GROUP BY grp) SELECT * FROM w x, w y WHERE x.grp = 1;
-- fires: set_operation_to_join
SELECT a, b FROM tiny EXCEPT SELECT sparse, d % 8 FROM fact;
-- fires: set_operation_to_join
SELECT sparse FROM fact INTERSECT SELECT a FROM tiny;
-- does not fire: set_operation_to_join
SELECT grp FROM dim INTERSECT ALL SELECT d FROM fact WHERE id < 300;
-- does not fire: set_operation_to_join
SELECT d % 7 FROM fact EXCEPT SELECT a FROM tiny;
-- fires: barrier_removal
SELECT a FROM masked WHERE b > 1;
-- does not fire: barrier_removal
SELECT a FROM masked WHERE 4 / b > 1;
-- fires: semi_join_conversion
SELECT * FROM tiny WHERE NOT EXISTS (SELECT 1 FROM dim WHERE id = a);
-- does not fire: semi_join_conversion
SELECT * FROM tiny WHERE b = 7 OR EXISTS (SELECT 1 FROM dim WHERE id = a);
-- fires: left_join_to_anti_join
SELECT * FROM tiny LEFT JOIN dim ON a = id WHERE id IS NULL;
-- does not fire: left_join_to_anti_join
SELECT * FROM dim LEFT JOIN tiny ON a = id WHERE b IS NULL;
-- fires: empty_propagation
SELECT a FROM tiny JOIN (SELECT * FROM dim WHERE false) d ON a = id;
-- does not fire: empty_propagation
SELECT a FROM tiny WHERE b > 100;
-- fires: limit_pushdown
SELECT name || '!' FROM (SELECT * FROM dim ORDER BY id) d LIMIT 3;
-- does not fire: limit_pushdown
SELECT name || '!' FROM dim;
-- fires: projection_after_limit
SELECT upper(name), grp + 1 FROM dim ORDER BY low DESC LIMIT 3;
-- The sort needs one, and the other could fail.
-- does not fire: projection_after_limit
SELECT upper(name), substr(name, 6)::int FROM dim ORDER BY 1 LIMIT 3;
-- fires: sort_elimination
SELECT count(a), max(name) FROM tiny JOIN (SELECT * FROM dim ORDER BY name) d ON a = id;
-- does not fire: sort_elimination
SELECT count(a), max(name) FROM tiny JOIN (SELECT * FROM dim ORDER BY name LIMIT 20) d ON a = id;
-- fires: values_folding
SELECT x + 1 FROM (VALUES (1)) v (x);
-- does not fire: values_folding
SELECT x + 1 FROM (VALUES (1), (2)) v (x);
-- fires: limit_before_join
SELECT f.id, grp FROM fact f LEFT JOIN dim ON grp = f.d LEFT JOIN tiny ON a = f.k ORDER BY f.sparse DESC NULLS LAST, f.id LIMIT 43 OFFSET 20;
-- does not fire: limit_before_join
SELECT f.id, name FROM fact f LEFT JOIN dim ON dim.id = f.k ORDER BY name, f.id LIMIT 5;
-- does not fire: limit_before_join
SELECT f.id, name FROM fact f LEFT JOIN dim ON dim.id = f.k WHERE coalesce(name, '') <> '' ORDER BY f.id LIMIT 5;
-- does not fire: limit_before_join
SELECT f.id, name FROM fact f JOIN dim ON dim.id = f.k ORDER BY f.id LIMIT 5;
-- fires: limit_before_union
SELECT * FROM (SELECT k AS n, 'fact' AS source FROM fact UNION ALL SELECT low + 1, 'dim' FROM dim) u ORDER BY n, source LIMIT 9 OFFSET 20;
-- does not fire: limit_before_union
SELECT k FROM fact UNION SELECT low FROM dim ORDER BY 1 LIMIT 9;
-- fires: shared_distinct_argument
SELECT d, count(DISTINCT CASE WHEN sparse > 50000 THEN day END), count(DISTINCT day) FILTER (WHERE d < 9), count(*) FROM fact GROUP BY 1;
-- fires: shared_distinct_argument
SELECT d % 3, count(DISTINCT k), count(DISTINCT k) FILTER (WHERE d = 7), count(DISTINCT CASE WHEN sparse > 9 THEN k END) FROM fact GROUP BY 1;
-- fires: shared_distinct_argument
SELECT sum(DISTINCT CASE WHEN b > 1 THEN 14 / b END), count(DISTINCT CASE WHEN b <> 0 THEN 14 / b END) FROM tiny;
-- does not fire: shared_distinct_argument
SELECT count(DISTINCT day), count(DISTINCT CASE WHEN d < 9 THEN day ELSE date '2000-01-01' END) FROM fact;
-- fires: outer_join_reassociation
SELECT b, count(*), count(name) FROM fact f LEFT JOIN dim ON dim.id = f.k % 150 LEFT JOIN tiny ON b = grp GROUP BY 1;
-- does not fire: outer_join_reassociation
SELECT b, count(*), count(name) FROM fact f LEFT JOIN dim ON dim.id = f.k % 150 LEFT JOIN tiny ON b = coalesce(grp, 7) GROUP BY 1;
-- fires: magic_sets
SELECT id, n FROM dim LEFT JOIN (SELECT d, sum(g) AS n FROM fact f LEFT JOIN long ON long.id = f.k GROUP BY 1) t ON d = id WHERE low < 30;
-- does not fire: magic_sets
SELECT id, n FROM (SELECT d, sum(g) AS n FROM fact f LEFT JOIN long ON long.id = f.k GROUP BY 1) t LEFT JOIN dim ON d = id AND low < 30;
-- fires: unread_join_reduction
SELECT count(*), sum(l.id) FROM lopsided l LEFT JOIN (SELECT id FROM long UNION ALL SELECT low FROM dim) u ON u.id = l.owner;
-- does not fire: unread_join_reduction
SELECT count(u.id), sum(l.id) FROM lopsided l LEFT JOIN (SELECT id FROM long UNION ALL SELECT low FROM dim) u ON u.id = l.owner;
-- fires: unread_join_bypass
SELECT sum(f.id) FROM fact f LEFT JOIN dim ON dim.id = f.k;
-- does not fire: unread_join_bypass
SELECT sum(f.id) FROM fact f LEFT JOIN (SELECT a % 5 AS a FROM everywhere WHERE a < 11) e ON a = f.k;
-- fires: join_elimination
SELECT a FROM tiny LEFT JOIN (SELECT grp, row_number() OVER (PARTITION BY grp ORDER BY id) AS n FROM dim) d ON a = grp AND n = 1;
-- does not fire: join_elimination
SELECT a FROM tiny LEFT JOIN (SELECT grp, rank() OVER (PARTITION BY grp ORDER BY id / 50) AS n FROM dim) d ON a = grp AND n = 1;
-- fires: join_elimination
SELECT b, count(DISTINCT a), max(a) FROM tiny LEFT JOIN dim ON a = grp GROUP BY 1;
-- does not fire: join_elimination
SELECT b, count(DISTINCT a), count(a) FROM tiny LEFT JOIN dim ON a = grp GROUP BY 1;
-- fires: join_elimination
SELECT a FROM tiny LEFT JOIN (SELECT DISTINCT grp FROM dim) d ON a = grp;
-- does not fire: join_elimination
SELECT a FROM tiny LEFT JOIN dim ON a = grp;
SET ledgerline.force_probes = on;
-- fires: emptiness_probes
SELECT a, name FROM tiny JOIN dim ON a < low WHERE low % 2 = 1;
SET ledgerline.force_probes = on;
-- does not fire: emptiness_probes
SELECT a, name FROM tiny LEFT JOIN dim ON a < low AND low % 2 = 1;
SET ledgerline.force_probes = on;
-- fires: emptiness_probes
WITH d AS MATERIALIZED (SELECT * FROM dim) SELECT a, name FROM tiny JOIN d ON a < low WHERE low % 2 = 1 UNION ALL SELECT id, name FROM d;
SET ledgerline.force_probes = on;
-- does not fire: emptiness_probes
WITH d AS MATERIALIZED (SELECT * FROM dim LIMIT 100) SELECT a, name FROM tiny JOIN d ON a < low WHERE low % 2 = 1 UNION ALL SELECT id, name FROM d;
SET ledgerline.force_mirrors = on;
-- fires: mirror_reads
SELECT count(*) FROM fact JOIN dim ON d = dim.id;
SET ledgerline.force_mirrors = on;
-- does not fire: mirror_reads
SELECT count(*) FROM generate_series(1, 10);

-- Planning of joins.

-- fires: exhaustive_join_search
SELECT count(*) FROM fact JOIN dim ON d = dim.id JOIN tiny ON grp = a;
-- does not fire: exhaustive_join_search
SELECT count(*) FROM fact JOIN dim ON d = dim.id;
-- fires: equivalence_classes
SELECT count(*) FROM dim JOIN fact ON d = dim.id JOIN tiny ON d = a;
-- does not fire: equivalence_classes
SELECT count(*) FROM dim JOIN fact ON d = dim.id LEFT JOIN tiny ON d = a;
-- fires: or_expansion
SELECT id, a FROM dim JOIN tiny ON id = a OR id = b;
-- does not fire: or_expansion
SELECT id, a FROM dim JOIN tiny ON id = a OR grp = b;
-- fires: average_pushdown
SELECT id FROM dim x WHERE low > (SELECT avg(low) FROM dim y WHERE y.grp = x.grp);
-- does not fire: average_pushdown
SELECT grp, avg(low)::int FROM dim JOIN tiny ON a = id GROUP BY grp;
-- fires: eager_aggregation
SELECT name, sum(amount) FROM fact JOIN dim ON d = dim.id GROUP BY name;
-- The argument could fail for a row that the join removes.
-- does not fire: eager_aggregation
SELECT name, sum(1000 / d) FROM fact JOIN dim ON d = dim.id + 1 GROUP BY name;
-- fires: speculative_arithmetic
SELECT name, sum(1000 / (d + 1)) FROM fact JOIN dim ON d = dim.id GROUP BY name ORDER BY name;
-- Rows could have been sent before the error, too late to run it again.
-- does not fire: speculative_arithmetic
SELECT name, sum(1000 / (d + 1)) FROM fact JOIN dim ON d = dim.id GROUP BY name;
-- fires: evaluation_before_repeats
SELECT count(DISTINCT upper(name) || tag) FROM fact JOIN dim ON d = dim.id;
-- It is not NULL where the join finds no match.
-- does not fire: evaluation_before_repeats
SELECT count(DISTINCT concat(name, '!') || tag) FROM fact LEFT JOIN dim ON d = dim.id + 1;
-- fires: unpivoting
SELECT id, side, bound FROM dim, LATERAL (VALUES ('low', low), ('high', high)) v(side, bound);
-- does not fire: unpivoting
SELECT id, side FROM dim, LATERAL (VALUES ('low', low + random()), ('high', high)) v(side, bound) WHERE bound >= 0;
-- fires: grouping_set_separation
SELECT count(*), sum(n) FROM (SELECT count(*) n FROM long GROUP BY GROUPING SETS (id % 701, id % 709, id % 719)) t;
-- does not fire: grouping_set_separation
SELECT count(*), sum(n) FROM (SELECT count(*) n FROM long GROUP BY ROLLUP (id % 701, g)) t;
-- fires: union_input_grouping
SELECT label, count(*) FROM (SELECT repeat(name, 9) || low AS label FROM long JOIN dim ON g = dim.id UNION ALL SELECT name FROM dim) t GROUP BY 1;
-- does not fire: union_input_grouping
SELECT g, count(*) FROM (SELECT g FROM long UNION ALL SELECT grp FROM dim) t GROUP BY 1;
-- fires: filter_cascade
SELECT a, n FROM tiny JOIN (SELECT grp, max(k + high) AS n FROM fact JOIN dim ON d = dim.id GROUP BY grp) t ON grp = a WHERE b = 1;
-- does not fire: filter_cascade
SELECT a, n FROM tiny JOIN (SELECT grp, max(k + high) AS n FROM fact JOIN dim ON d = dim.id GROUP BY grp) t ON n = a WHERE b = 1;
-- fires: semi_join_deduplication
SELECT count(*) FROM long WHERE id % 1000 IN (SELECT d FROM fact);
-- does not fire: semi_join_deduplication
SELECT count(*) FROM long WHERE id IN (SELECT id FROM fact);
-- fires: broadcast_join
SELECT max(k + low) FROM fact JOIN dim ON d = dim.id;
-- does not fire: broadcast_join
SELECT max(k + low) FROM fact FULL JOIN dim ON d = dim.id;
SET ledgerline.exaggeration = 5;
-- fires: table_broadcast
SELECT max(k + low) FROM fact LEFT JOIN dim ON d = dim.id;
SET ledgerline.exaggeration = 5;
-- does not fire: table_broadcast
SELECT max(k + low) FROM fact LEFT JOIN dim ON tag IS NOT DISTINCT FROM name;
SET ledgerline.exaggeration = 5;
-- fires: hashed_table_broadcast
SELECT count(*), count(low), max(k + low) FROM fact LEFT JOIN dim ON sparse * 1000000007::bigint = dim.id * 2000000014::bigint;
SET ledgerline.exaggeration = 5;
-- fires: hashed_table_broadcast
SELECT count(*), count(b.tag), max(b.tag), sum(l.g * b.k) FROM long l LEFT JOIN fact b ON md5(l.id::text) = md5(b.sparse::text) AND l.id % 100 = b.id % 100;
SET ledgerline.exaggeration = 5;
-- fires: hashed_table_broadcast
SELECT count(*), count(b.id), sum(b.id) FROM long l LEFT JOIN fact b ON md5(l.id::text)::uuid = md5(b.k::text)::uuid;
SET ledgerline.exaggeration = 5;
-- does not fire: hashed_table_broadcast
SELECT max(k + low) FROM fact LEFT JOIN dim ON d = dim.id;
-- These texts are too long to be packed.
SET ledgerline.exaggeration = 5;
-- fires: table_broadcast_fallback
SELECT count(*), count(body), max(body || tag) FROM fact LEFT JOIN notes ON notes.id = 5 * fact.sparse;
-- The groups rely on the rows being back where they lay.
SET ledgerline.exaggeration = 5;
-- fires: table_broadcast_fallback
SELECT count(*), sum(n) FROM (SELECT long.id, count(nullif(body, long.id::text)) AS n FROM long LEFT JOIN notes ON topic = long.id * 2 GROUP BY 1) groups;
SET ledgerline.exaggeration = 5;
SET ledgerline.grid_width = 2;
-- fires: table_broadcast_fallback
SELECT count(*), sum(x.k), count(y.k) FROM (SELECT fact.*, body FROM fact LEFT JOIN notes ON notes.id = fact.k) x LEFT JOIN fact y ON y.id = x.id AND y.tag < x.body;
SET ledgerline.exaggeration = 5;
-- does not fire: table_broadcast_fallback
SELECT max(k + low) FROM fact LEFT JOIN dim ON d = dim.id;
-- fires: nullable_key_colocation
SELECT count(*), sum(f.k), sum(n.topic) FROM long l LEFT JOIN fact f ON f.id = l.id AND f.d < 50 LEFT JOIN notes n ON n.id = f.id AND l.g < 3;
-- fires: nullable_key_colocation
SELECT count(*), count(f.k), count(n.topic) FROM long l LEFT JOIN fact f ON f.id = l.id AND f.d < 50 LEFT JOIN notes n ON n.topic = f.id AND l.g < 3;
-- Here the rows without a match must meet the NULLs of the third table.
SET ledgerline.broadcast = off;
-- does not fire: nullable_key_colocation
SELECT count(*), count(o.b) FROM dim l LEFT JOIN dim f ON f.id = l.id AND f.grp > 1 LEFT JOIN tiny o ON o.a IS NOT DISTINCT FROM f.id;
-- does not fire: nullable_key_colocation
SELECT count(*), sum(n.topic) FROM long l LEFT JOIN fact f ON coalesce(f.id, 5) = l.id LEFT JOIN notes n ON n.id = coalesce(f.id, 5);
SET ledgerline.broadcast = off;
-- fires: observed_hot_keys
SELECT count(*), sum(l.g + n.id) FROM long l JOIN notes n ON l.id * 3 % 290011 = CASE WHEN n.id % 50 = 0 THEN 6 ELSE n.id + 1 END;
SET ledgerline.broadcast = off;
SET ledgerline.grid_width = 2;
SET ledgerline.grid_host_size = 2;
-- fires: observed_hot_keys
SELECT count(*), sum(l.g + n.id) FROM long l JOIN notes n ON l.id * 3 % 290011 = CASE WHEN n.id % 50 < 5 THEN n.id % 50 ELSE n.id + 1 END;
SET ledgerline.broadcast = off;
SET ledgerline.exaggeration = 2;
-- fires: observed_hot_keys
SELECT count(*), sum(k + low) FROM fact JOIN dim ON d = dim.grp + 1;
-- A copy of a probe row would find few pairs: they are looked up by range, or by a key that does not place the rows.
SET ledgerline.broadcast = off;
SET ledgerline.exaggeration = 2;
-- does not fire: observed_hot_keys
SELECT count(*), sum(a.v + b.k) FROM fact a JOIN fact b ON a.day = b.day AND a.k >= b.k AND a.k < b.k + 3;
SET ledgerline.broadcast = off;
SET ledgerline.exaggeration = 2;
-- does not fire: observed_hot_keys
SELECT count(*), sum(a.v + b.k) FROM fact a JOIN fact b ON a.day = b.day AND a.k = b.k;
-- A row without a match would be output by every segment.
SET ledgerline.broadcast = off;
-- does not fire: observed_hot_keys
SELECT count(*), sum(l.g + n.id) FROM long l LEFT JOIN notes n ON l.id * 3 % 290011 = CASE WHEN n.id % 50 = 0 THEN 6 ELSE n.id + 1 END AND n.id < l.g;
-- fires: round_robin_join
SELECT max(x.a * y.a) FROM everywhere x, everywhere y;
-- does not fire: round_robin_join
SELECT count(*) FROM everywhere x FULL JOIN everywhere y USING (a);
SET ledgerline.broadcast = off;
-- fires: skew_join
SELECT max(x.id + y.id) FROM fact x LEFT JOIN fact y ON x.hot = y.k;
SET ledgerline.broadcast = off;
-- does not fire: skew_join
SELECT max(x.id + y.id) FROM fact x FULL JOIN fact y ON x.hot = y.k;
SET ledgerline.exaggeration = 18;
-- fires: capped_broadcast
SELECT count(*), count(low), max(d + low) FROM fact LEFT JOIN dim ON d = low;
SET ledgerline.exaggeration = 18;
-- does not fire: capped_broadcast
SELECT fact.id, count(DISTINCT name) FROM fact LEFT JOIN dim ON d = low GROUP BY 1;
SET ledgerline.force_replanning = on;
SET ledgerline.broadcast = off;
-- fires: replanning
SELECT max(x.id + y.id) FROM fact x LEFT JOIN fact y ON least(x.hot, x.k) % 50 = y.k AND least(x.hot, x.id) % 50 = y.d;
SET ledgerline.force_replanning = on;
-- does not fire: replanning
SELECT count(*) FROM fact x JOIN fact y ON x.id = y.id;
SET ledgerline.force_checkpoints = on;
-- fires: checkpoints
SELECT grp, count(*), sum(long.id) FROM long JOIN dim ON long.id % 150 = dim.id GROUP BY 1;
SET ledgerline.force_checkpoints = on;
-- does not fire: checkpoints
SELECT count(*), sum(id) FROM long WHERE random() < 2;
SET ledgerline.force_checkpoints = on;
SET ledgerline.force_spill = on;
-- fires: partitioned_join_rounds
SELECT count(*), sum(x.d * y.d + z.d) FROM fact x JOIN fact y ON x.k = y.id JOIN fact z ON x.sparse + y.d = z.id;
SET ledgerline.force_checkpoints = on;
SET ledgerline.force_spill = on;
-- does not fire: partitioned_join_rounds
SELECT count(*), sum(x.d * y.d) FROM fact x FULL JOIN fact y ON x.k = y.id;
SET ledgerline.force_checkpoints = on;
-- fires: stage_mirroring
SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY k ORDER BY low) AS r FROM fact JOIN dim ON d = dim.id) ranked;
SET ledgerline.force_checkpoints = on;
-- does not fire: stage_mirroring
SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY k ORDER BY d) AS r FROM fact) ranked;
SET ledgerline.force_checkpoints = on;
-- fires: scan_handover
SELECT g, sum(id % 7) FROM long GROUP BY 1;
SET ledgerline.force_checkpoints = on;
-- does not fire: scan_handover
SELECT g, sum(id % 7) FROM long WHERE random() < 2 GROUP BY 1;
SET ledgerline.force_mirrors = on;
SET ledgerline.broadcast = off;
-- fires: weighted_redistribution
SELECT count(*), sum(x.d * y.d) FROM fact x JOIN fact y ON x.k = y.sparse;
SET ledgerline.force_mirrors = on;
SET ledgerline.broadcast = off;
-- does not fire: weighted_redistribution
SELECT count(*), sum(x.d * y.d) FROM fact x JOIN fact y ON x.k = y.id;
SET ledgerline.broadcast = off;
-- fires: null_key_filter
SELECT max(x.id + y.k) FROM fact x JOIN fact y ON x.sparse = y.id;
SET ledgerline.broadcast = off;
-- does not fire: null_key_filter
SELECT max(x.id + y.k), count(*) FROM fact x LEFT JOIN fact y ON x.sparse = y.id;
-- fires: runtime_key_filter
SELECT fact.id FROM fact JOIN tiny ON k = a;
-- does not fire: runtime_key_filter
SELECT max(fact.id + coalesce(b, 0)) FROM fact LEFT JOIN tiny ON k = a;
SET ledgerline.force_spill = on;
-- fires: large_key_filter
SELECT count(*), sum(y.k) FROM fact x JOIN fact y ON y.v = x.v WHERE x.d < 10;
-- does not fire: large_key_filter
SELECT fact.id FROM fact JOIN tiny ON k = a;
SET ledgerline.broadcast = off;
SET ledgerline.exaggeration = 1;
-- fires: intermediate_key_filter
SELECT count(*), sum(x.id) FROM long x JOIN long y ON x.id % 1000 * 7 = y.id / 2 + 1;
-- does not fire: intermediate_key_filter
SELECT fact.id FROM fact JOIN tiny ON k = a;
-- fires: predicate_transfer
SELECT sum((SELECT g FROM long WHERE long.id = fact.k)) FROM fact WHERE d = 1;
-- does not fire: predicate_transfer
SELECT count(long.g), count(fact.id) FROM (SELECT * FROM fact WHERE d = 1) fact FULL JOIN long ON long.id = fact.k;
SET ledgerline.broadcast = off;
SET ledgerline.exaggeration = 3;
-- fires: anti_join_prefilter
SELECT count(*), sum(id) FROM fact x WHERE NOT EXISTS (SELECT FROM fact y WHERE y.k = x.sparse);
SET ledgerline.broadcast = off;
SET ledgerline.exaggeration = 3;
-- does not fire: anti_join_prefilter
SELECT count(*), sum(id) FROM fact x WHERE NOT EXISTS (SELECT FROM long y WHERE y.id = x.k AND y.g < x.d);
-- fires: runtime_range_filter
SELECT id FROM fact WHERE k < (SELECT max(b) FROM tiny);
-- does not fire: runtime_range_filter
SELECT count(*) FROM fact WHERE k <> (SELECT max(b) FROM tiny);
-- fires: cheap_side_build
SELECT name, n FROM dim JOIN (SELECT sum(DISTINCT k) % 50 AS n FROM fact) f ON n = dim.id;
-- does not fire: cheap_side_build
SELECT name, n FROM dim RIGHT JOIN (SELECT sum(DISTINCT k) % 50 AS n FROM fact) f ON n = dim.id;
-- fires: cte_sinking
WITH c AS (SELECT k, max(v) AS v FROM fact GROUP BY k) SELECT v, b, k FROM (TABLE c UNION ALL TABLE c) twice JOIN tiny ON k = a;
-- does not fire: cte_sinking
WITH c AS (SELECT k, max(v) AS v FROM fact GROUP BY k) SELECT max(x.v + y.v) FROM c x JOIN c y ON x.k = y.k + 1;

-- Placement of other operators.

-- fires: local_recursion
WITH RECURSIVE r (id, other, n) AS (SELECT id, grp, 0 FROM dim UNION ALL SELECT id, other + 1, next FROM r JOIN (VALUES (0, 1), (1, 2), (1, 5), (2, 3)) step (n, next) USING (n))
    SELECT count(*), sum(a.n * b.other) FROM r a JOIN r b USING (id);
-- fires: local_recursion
WITH RECURSIVE r (id, other, n) AS (SELECT id, grp, 0 FROM dim UNION ALL SELECT other, id, next FROM r JOIN (VALUES (0, 1), (1, 2), (1, 5), (2, 3)) step (n, next) USING (n))
    SELECT count(*), sum(a.n * b.other) FROM r a JOIN r b USING (id);
-- does not fire: local_recursion
WITH RECURSIVE r (id, other, n) AS (SELECT id, grp, 0 FROM dim UNION  SELECT other, id % 3, next FROM r JOIN (VALUES (0, 1), (1, 2), (1, 5), (2, 3)) step (n, next) USING (n))
    SELECT count(*), sum(a.n * b.other) FROM r a JOIN r b USING (id);
-- fires: direct_dispatch
SELECT * FROM dim WHERE id = 7;
-- does not fire: direct_dispatch
SELECT * FROM dim WHERE id = 7 OR grp = 1;
-- fires: partition_pruning
SELECT * FROM months WHERE day BETWEEN '2024-01-10' AND '2024-01-31';
-- does not fire: partition_pruning
SELECT * FROM months WHERE day BETWEEN '2024-01-10' AND '2024-02-01';
-- fires: filter_reordering
SELECT id FROM fact WHERE tag <> 'x' AND k = 5;
-- does not fire: filter_reordering
SELECT * FROM tiny WHERE b <> 0 AND a / b = 2;
-- fires: catalog_lookup
SELECT typname FROM pg_type WHERE oid IN (23, 25);
-- does not fire: catalog_lookup
SELECT typname FROM pg_type WHERE typname LIKE 'int_' AND typlen > 0;
-- fires: parallel_series
SELECT count(*) FROM generate_series(1, 20000) n JOIN fact ON k = n;
-- does not fire: parallel_series
SELECT count(*) FROM generate_series(1, 20000) n;
-- fires: partial_aggregation
SELECT tag, count(*) FROM fact GROUP BY tag;
-- does not fire: partial_aggregation
SELECT grp, string_agg(name, ',' ORDER BY name) FROM dim GROUP BY grp;
-- fires: grouping_subset_motion
SELECT max(n) FROM (SELECT rank() OVER (PARTITION BY day ORDER BY k) AS n FROM (SELECT DISTINCT day, k FROM fact) pairs) ranked;
-- Most rows have one value of the subset.
-- does not fire: grouping_subset_motion
SELECT max(n) FROM (SELECT rank() OVER (PARTITION BY hot ORDER BY k) AS n FROM (SELECT DISTINCT hot, k FROM fact) pairs) ranked;
-- fires: single_stage_distinct
SELECT max(ids), sum(total) FROM (SELECT k, count(DISTINCT id) AS ids, sum(DISTINCT amount) AS total FROM fact GROUP BY k) groups;
-- does not fire: single_stage_distinct
SELECT tag, count(DISTINCT k) FROM fact GROUP BY tag;
-- fires: bitmap_distinct_count
SELECT d < 0, count(DISTINCT k), count(DISTINCT k) FILTER (WHERE d < 0), count(DISTINCT sparse), sum(amount) FROM fact GROUP BY 1;
-- fires: bitmap_distinct_count
SELECT count(DISTINCT k), count(*) FROM fact WHERE tag LIKE '%1%' OR d > 5;
-- does not fire: bitmap_distinct_count
SELECT count(DISTINCT v), count(DISTINCT id), sum(DISTINCT k) FROM fact;
SET ledgerline.grid_width = 2;
-- fires: relay_aggregation
SELECT count(*), sum(amount) FROM fact;
-- does not fire: relay_aggregation
SELECT count(*), sum(amount) FROM fact;
-- fires: top_n_sort
SELECT id FROM fact ORDER BY k, id LIMIT 5 OFFSET 3;
-- does not fire: top_n_sort
SELECT id FROM dim ORDER BY name OFFSET 3;
-- fires: partial_limit
SELECT count(*) FROM (SELECT id FROM fact LIMIT 50 OFFSET 7) f;
-- does not fire: partial_limit
SELECT count(*) FROM (SELECT id FROM fact OFFSET 7) f;
CREATE TABLE revised AS SELECT id, d, md5(id::text) AS code FROM fact DISTRIBUTED BY (id);
-- fires: partial_update
UPDATE revised SET d = id % 7 WHERE id < 9 RETURNING *;
-- The row may belong on another segment.
-- does not fire: partial_update
UPDATE revised SET id = abs(id) WHERE id < 9 RETURNING *;
CREATE TABLE keyed (id int PRIMARY KEY, d int);
INSERT INTO keyed SELECT id, d FROM fact;
-- fires: incremental_key_check
UPDATE keyed SET id = abs(id) WHERE id < 9 RETURNING *;
-- No key has a new value.
-- does not fire: incremental_key_check
UPDATE keyed SET d = id % 7 WHERE id < 9 RETURNING *;
-- fires: column_patches
UPDATE revised SET d = id % 7 WHERE id % 10 = 0;
-- does not fire: column_patches
UPDATE revised SET d = id % 7 WHERE id = 11;
CREATE TABLE loaded (id int, g int) DISTRIBUTED BY (id);
SET ledgerline.force_checkpoints = on;
-- fires: write_rounds
INSERT INTO loaded SELECT * FROM long WHERE id % 50 = 0 RETURNING id;
SET ledgerline.force_checkpoints = on;
-- does not fire: write_rounds
INSERT INTO loaded SELECT * FROM long ORDER BY id LIMIT 100;
-- fires: load_assistants
INSERT INTO loaded SELECT * FROM long WHERE id <= 100000;
-- does not fire: load_assistants
INSERT INTO loaded SELECT * FROM long WHERE id <= 1000;
CREATE TABLE dated (id int, day date, note text) DISTRIBUTED BY (id);
SET ledgerline.force_encodings = on;
-- fires: sorted_loads
INSERT INTO dated SELECT id, DATE '2026-01-01' + id * 37 % 180, 'note ' || id FROM long WHERE id <= 10000;
-- does not fire: sorted_loads
INSERT INTO dated SELECT id, DATE '2026-01-01' + id * 37 % 180, 'note ' || id FROM long WHERE id <= 10000;
-- fires: dependent_key_elimination
SELECT tag, upper(tag), d, d + length(tag), count(*) FROM fact GROUP BY 1, 2, 3, 4;
-- does not fire: dependent_key_elimination
SELECT tag, d % 3 + length(tag), count(*) FROM fact GROUP BY 1, 2;
-- fires: long_key_digests
SELECT count(DISTINCT body) FROM notes;
-- does not fire: long_key_digests
SELECT max(body), count(*) FROM (SELECT DISTINCT body FROM notes) bodies;
-- fires: aggregates_after_limit
SELECT topic, max(body), min(body) FROM notes GROUP BY 1 ORDER BY max(id) DESC LIMIT 5 OFFSET 2;
-- does not fire: aggregates_after_limit
SELECT topic, max(body) FROM notes GROUP BY 1 ORDER BY 2, 1 LIMIT 5;
-- fires: first_groups
SELECT topic, count(*), sum(id) FROM notes GROUP BY 1 ORDER BY 1 DESC LIMIT 5 OFFSET 2;
-- fires: first_groups
SELECT count(*), count(DISTINCT topic) FROM (SELECT DISTINCT topic FROM notes LIMIT 20) some_topics;
-- does not fire: first_groups
SELECT topic, count(*) FROM notes GROUP BY 1 HAVING sum(id) % 100 = 0 ORDER BY 1 LIMIT 5;
-- does not fire: aggregates_after_limit
SELECT topic, max(body), min(1000000 / id) FROM notes GROUP BY 1 ORDER BY max(id) DESC LIMIT 5;
-- does not fire: first_groups
SELECT topic, min(1000000 / id) FROM notes GROUP BY 1 ORDER BY 1 LIMIT 5;
-- fires: early_text_evaluation
SELECT sum(length(a.body) * b.id::bigint), count(*) FILTER (WHERE b.body LIKE '%ab%') FROM notes a JOIN notes b USING (topic);
-- The expression is not NULL for a row that the join adds.
-- does not fire: early_text_evaluation
SELECT count(*) FILTER (WHERE b.body IS NULL) FROM long LEFT JOIN notes b ON topic = long.id;
-- fires: late_materialization
SELECT * FROM fact ORDER BY k, id LIMIT 5 OFFSET 20000;
-- Every row survives.
-- does not fire: late_materialization
SELECT count(tag), sum(v), max(at), max(n) FROM (SELECT *, row_number() OVER (PARTITION BY d) AS n FROM fact) f;
-- fires: partition_top_n
SELECT id FROM (SELECT id, rank() OVER (PARTITION BY tag ORDER BY k) AS place FROM fact) f WHERE place <= 2;
-- does not fire: partition_top_n
SELECT count(*) FROM (SELECT id, rank() OVER (PARTITION BY tag ORDER BY k) AS place FROM fact) f WHERE place >= 2;
-- fires: partial_ranking
SELECT id FROM (SELECT id, rank() OVER (PARTITION BY tag ORDER BY k) AS place FROM fact) f WHERE place <= 2;
-- does not fire: partial_ranking
SELECT id, n FROM (SELECT id, rank() OVER w AS place, lead(k) OVER w AS n FROM fact WINDOW w AS (PARTITION BY tag ORDER BY k, id)) f
WHERE place <= 2;
-- fires: window_to_aggregate
SELECT sum(total % id) FROM (SELECT id, sum(id) OVER (PARTITION BY g) AS total FROM long) l;
-- does not fire: window_to_aggregate
SELECT sum(total % id) FROM (SELECT id, max(id) OVER (PARTITION BY g ORDER BY id) AS total FROM long) l;
-- fires: window_over_peer_groups
SELECT sum(a % id), sum(b % id), sum(c % id), sum(d % id) FROM (
    SELECT id, rank() OVER w AS a, dense_rank() OVER w AS b, sum(id) OVER (w RANGE 1 PRECEDING) AS c,
        count(*) OVER (w GROUPS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) AS d
    FROM long WINDOW w AS (ORDER BY g DESC)) l;
-- does not fire: window_over_peer_groups
SELECT sum(total) FROM (SELECT count(*) OVER (ORDER BY g ROWS UNBOUNDED PRECEDING) AS total FROM long) l;
-- fires: piecewise_window
SELECT sum(total % id) FROM (SELECT id, sum(g) OVER (ORDER BY id) AS total FROM long) l;
-- does not fire: piecewise_window
SELECT sum(total % id) FROM (SELECT id, sum(g::float8) OVER (ORDER BY id)::bigint AS total FROM long) l;
-- fires: common_key_window_split
SELECT sum(total % id) FROM (SELECT id, count(*) OVER (PARTITION BY owner ORDER BY id) AS total FROM lopsided) l;
-- does not fire: common_key_window_split
SELECT sum(total % id) FROM (SELECT id, count(*) OVER (PARTITION BY nullif(owner, 0) ORDER BY id) AS total FROM lopsided) l;
-- fires: weighted_percentiles
SELECT mode() WITHIN GROUP (ORDER BY id % 1001 / 2 DESC), percentile_disc(0.4) WITHIN GROUP (ORDER BY g), sum(id) FROM long;
-- does not fire: weighted_percentiles
SELECT percentile_disc(0.4) WITHIN GROUP (ORDER BY g), length(string_agg(g::text, '')) FROM long;
-- fires: percentile_coarsening
SELECT percentile_disc(ARRAY[0, 0.3, 0.5]) WITHIN GROUP (ORDER BY id::text DESC), count(*) FROM long;
-- does not fire: percentile_coarsening
SELECT mode() WITHIN GROUP (ORDER BY id / 2) FROM long;

-- Scans.

-- fires: zone_map_pruning
SELECT count(*) FROM long WHERE id < 100;
-- does not fire: zone_map_pruning
SELECT count(*) FROM long WHERE g = 1;
CREATE TABLE parcel (id int, tracking text) DISTRIBUTED BY (id);
INSERT INTO parcel SELECT n, md5(n::text) FROM generate_series(1, 80000) n;
-- fires: bloom_filter_pruning
SELECT id FROM parcel WHERE tracking IN (md5('7'), md5('70000'), 'lost');
-- does not fire: bloom_filter_pruning
SELECT count(*) FROM parcel WHERE tracking = md5('7') OR tracking LIKE '%abc';
-- fires: top_n_pruning
SELECT id FROM fact WHERE d > 3 ORDER BY at DESC, id LIMIT 5;
-- The filter could fail on a row that would be skipped.
-- does not fire: top_n_pruning
SELECT id FROM fact WHERE 1000 / (d + 1) > 3 ORDER BY at DESC, id LIMIT 5;
-- fires: metadata_aggregation
SELECT count(*), count(sparse), min(at), max(amount) FROM fact WHERE id > 20;
-- The zone of a text has only its first bytes.
-- does not fire: metadata_aggregation
SELECT count(*), max(tag) FROM fact;
-- fires: range_filter_fusion
SELECT count(*) FROM fact WHERE k BETWEEN 100 AND 200;
-- does not fire: range_filter_fusion
SELECT count(*) FROM fact WHERE k BETWEEN d AND id;
-- fires: dictionary_filter
SELECT count(*) FROM fact WHERE tag = 'tag 3';
-- A filter that can fail must not see the entries that no remaining row has.
-- does not fire: dictionary_filter
SELECT count(*) FROM fact WHERE id % 10 = 3 AND 9 / right(tag, 1)::int = 3;
-- fires: encoded_filter
SELECT count(*), sum(id) FROM fact WHERE d IN (1, 5, 9, 20, 33, 47, 58, 71, 99) AND sparse IS NULL AND k < 20000 AND tag <> '';
-- does not fire: encoded_filter
SELECT count(*) FROM fact WHERE d % 7 = 3;
-- fires: compressed_search
SELECT count(*), sum(id) FROM notes WHERE body LIKE '%abc0%' AND body LIKE '%c0_1%';
-- Its literal is short, and can be only at the start.
-- does not fire: compressed_search
SELECT count(*) FROM notes WHERE id < 9000 AND body LIKE 'abc%';
-- fires: length_only_scan
SELECT topic % 3, sum(octet_length(body)), count(body) FROM notes WHERE body <> '' GROUP BY 1;
-- does not fire: length_only_scan
SELECT sum(octet_length(body)), min(body) FROM notes WHERE id < 9000;
-- fires: adaptive_filter_order
SELECT max(fact.id + b) FROM fact JOIN tiny ON k = a WHERE d <> sparse;
-- does not fire: adaptive_filter_order
SELECT count(*) FROM fact WHERE d <> sparse AND id / (d + 1) = 3;
SET ledgerline.force_cold_scans = on;
-- fires: read_ahead
SELECT sum(id) FROM long WHERE g % 3 = 1;
SET ledgerline.force_cold_scans = on;
-- does not fire: read_ahead
SELECT sum(id) FROM long WHERE id < -5;
SET ledgerline.force_cold_scans = on;
-- fires: shared_scans
SELECT g, count(*), sum(id) FROM long GROUP BY 1;
SET ledgerline.force_cold_scans = on;
-- does not fire: shared_scans
SELECT id FROM long WHERE id % 50000 = g;
SET ledgerline.force_cold_scans = on;
-- fires: scan_eviction
SELECT sum(length(body)) FROM notes;
-- does not fire: scan_eviction
SELECT sum(b) FROM tiny;
SET ledgerline.force_cold_scans = on;
-- fires: learned_request_cost
SELECT sum(id) FROM long WHERE g % 3 = 1;
SET ledgerline.force_cold_scans = on;
-- does not fire: learned_request_cost
SELECT sum(id) FROM long WHERE id < -5;

-- Operators.

-- fires: band_join
SELECT fact.id, dim.id FROM fact JOIN dim ON k BETWEEN low AND high WHERE fact.id < 3000;
-- does not fire: band_join
SELECT count(*) FROM tiny JOIN dim ON a < low OR b > high;
-- fires: disjoint_band_lookup
SELECT fact.id, dim.id FROM fact LEFT JOIN dim ON k >= low AND k < low + 10 WHERE fact.id < 3000;
-- does not fire: disjoint_band_lookup
SELECT fact.id, dim.id FROM fact LEFT JOIN dim ON k >= low AND k <= low + 10 WHERE fact.id < 3000;
-- fires: disjunctive_join
SELECT count(*), count(x.id), sum(dim.id) FROM (SELECT * FROM fact WHERE id < 3000) x LEFT JOIN dim ON x.sparse = dim.low OR x.k = dim.id;
-- does not fire: disjunctive_join
SELECT dim.id, a FROM dim LEFT JOIN tiny ON id = a OR grp < b;
-- fires: bitmap_semi_join
SELECT count(*) FROM fact WHERE k IN (SELECT low FROM dim);
-- does not fire: bitmap_semi_join
SELECT count(*) FROM fact WHERE EXISTS (SELECT 1 FROM dim WHERE low = k AND grp <> d);
-- fires: perfect_hash_join
SELECT max(k + low) FROM fact JOIN dim ON d = dim.id;
-- does not fire: perfect_hash_join
SELECT max(x.k + y.d) FROM fact x JOIN fact y USING (v);
-- fires: dictionary_join_keys
SELECT count(*), max(k + low) FROM fact LEFT JOIN dim ON tag = replace(name, 'name', 'tag');
CREATE TABLE labelled (id int, label text) DISTRIBUTED BY (id);
INSERT INTO labelled SELECT n, CASE WHEN n % 9 > 0 THEN 'name ' || n * 7919::bigint % 3001 END FROM generate_series(1, 200000) n;
ANALYZE labelled;
-- fires: dictionary_join_keys
SELECT count(*), count(low), sum(labelled.id::bigint * low) FROM labelled LEFT JOIN dim ON label = name;
-- does not fire: dictionary_join_keys
SELECT count(*), max(k + low) FROM fact LEFT JOIN dim ON tag = replace(name, 'name', 'tag') AND d = grp;
SET ledgerline.force_spill = on;
-- fires: partitioned_hash_join
SELECT count(*), sum(x.k), max(y.tag) FROM fact x FULL JOIN fact y ON y.v = x.v + 1000000007;
-- does not fire: partitioned_hash_join
SELECT count(*), sum(x.k), max(y.tag) FROM fact x FULL JOIN fact y ON y.v = x.v + 1000000007;
-- fires: build_side_reordering
SELECT max(k + low) FROM fact JOIN dim ON d = dim.id;
-- does not fire: build_side_reordering
SELECT max(k + low) FROM fact FULL JOIN dim ON d = dim.id;
-- fires: empty_build_short_circuit
SELECT max(k + low) FROM fact JOIN dim ON d = dim.id AND name LIKE '%x';
-- does not fire: empty_build_short_circuit
SELECT max(k + coalesce(low, 0)) FROM fact LEFT JOIN dim ON d = dim.id AND name LIKE '%x';
-- fires: probe_side_skipping
SELECT k, n, low FROM (SELECT k, count(*) AS n FROM fact GROUP BY k) f JOIN dim ON k = dim.id AND name LIKE '%x';
-- One segment has a build row, and the others must not leave it waiting.
SET ledgerline.broadcast = off;
-- does not fire: probe_side_skipping
SELECT k, n, low FROM (SELECT k, count(*) AS n FROM fact GROUP BY k) f JOIN dim ON k = dim.id AND name LIKE '%77';
-- fires: null_build_key_skipping
SELECT count(*), max(k + a) FROM fact LEFT JOIN everywhere ON d = nullif(a, a);
-- does not fire: null_build_key_skipping
SELECT count(*), max(k), max(a) FROM fact FULL JOIN everywhere ON d = nullif(a, a);
-- fires: clustered_grouping
SELECT max(n + id) FROM (SELECT id, sum(g) AS n FROM long GROUP BY id) l;
-- Its rows are so far out of order that a window divides each range.
CREATE TABLE straggling (id int, parcel int) DISTRIBUTED BY (parcel);
INSERT INTO straggling SELECT n, CASE WHEN n > 50 THEN (n + n::bigint * 7919 % 30011) / 5 END FROM generate_series(1, 300000) n;
SET ledgerline.force_spill = on;
-- fires: clustered_grouping
SELECT count(*), sum(gap % 11 * id::bigint) FROM (SELECT id, id - lag(id) OVER (PARTITION BY parcel ORDER BY id) AS gap FROM straggling) gaps;
-- does not fire: clustered_grouping
SELECT max(n + id) FROM (SELECT id, mode() WITHIN GROUP (ORDER BY d) AS n FROM fact GROUP BY id) f;
-- fires: percentile_selection
SELECT tag, percentile_disc(0.5) WITHIN GROUP (ORDER BY k) FROM fact GROUP BY tag;
-- It is preferred to the buckets for which a motion has sorted the rows.
-- fires: percentile_selection
SELECT sum(m) FROM (SELECT id % 200, percentile_disc(0.5) WITHIN GROUP (ORDER BY id) AS m FROM long GROUP BY 1) medians;
-- does not fire: percentile_selection
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY name) FROM dim;
-- fires: partitioned_sort_aggregation
SELECT d, mode() WITHIN GROUP (ORDER BY day) FROM fact GROUP BY d;
-- does not fire: partitioned_sort_aggregation
SELECT mode() WITHIN GROUP (ORDER BY day) FROM fact;
-- fires: hash_distinct_aggregation
SELECT max(ids), sum(tags) FROM (SELECT k, count(DISTINCT id) AS ids, count(DISTINCT tag) AS tags FROM fact GROUP BY k) groups;
-- does not fire: hash_distinct_aggregation
SELECT d, string_agg(DISTINCT tag, ',' ORDER BY tag) FROM fact GROUP BY d;
SET ledgerline.grid_width = 2;
SET ledgerline.grid_host_size = 2;
-- fires: host_routing
SELECT max(k + low) FROM fact JOIN dim ON d = dim.id;
SET ledgerline.grid_width = 2;
SET ledgerline.grid_host_size = 2;
-- fires: host_routing
SELECT count(*), sum(n) FROM (SELECT row_number() OVER (PARTITION BY id % 70001 ORDER BY id) * g AS n FROM long) numbered;
SET ledgerline.grid_width = 2;
SET ledgerline.grid_host_size = 2;
SET ledgerline.force_mirrors = on;
-- fires: routing_by_size
SELECT count(*), sum(n) FROM (SELECT row_number() OVER (PARTITION BY id % 70001 ORDER BY id) * g AS n FROM long) numbered;
CREATE TABLE moved_long (id bigint) DISTRIBUTED BY (id);
SET ledgerline.grid_width = 2;
SET ledgerline.grid_host_size = 2;
-- fires: routing_by_size
WITH moved AS (INSERT INTO moved_long SELECT id % 70001 FROM long RETURNING id) SELECT count(*), sum(id) FROM moved;
SET ledgerline.grid_width = 2;
SET ledgerline.grid_host_size = 2;
-- does not fire: routing_by_size
SELECT count(DISTINCT k) FROM fact;
SET ledgerline.force_spill = on;
-- fires: large_load_messages
WITH moved AS (INSERT INTO moved_long SELECT k + 1 FROM fact RETURNING id) SELECT count(*), sum(id) FROM moved;
-- does not fire: large_load_messages
WITH moved AS (INSERT INTO moved_long SELECT k + 1 FROM fact RETURNING id) SELECT count(*), sum(id) FROM moved;
-- fires: standing_credit
SELECT count(DISTINCT k) FROM fact;
-- does not fire: standing_credit
SELECT count(*) FROM generate_series(1, 3);
-- fires: root_in_place
SELECT name FROM dim WHERE id = 7;
-- does not fire: root_in_place
SELECT md5(n::text) FROM generate_series(1, 3) n;
-- fires: send_backlog
SELECT max(r) FROM (SELECT row_number() OVER (PARTITION BY k + d) AS r FROM fact) s;
-- does not fire: send_backlog
SELECT count(*) FROM long;
SET ledgerline.force_spill = on;
-- fires: wire_blocks
SELECT count(*), sum(n), sum(low) FROM (SELECT row_number() OVER (PARTITION BY id % 3 ORDER BY id) AS n, id / 900 AS low FROM long) s;
-- does not fire: wire_blocks
SELECT count(*) FROM generate_series(1, 3);
SET ledgerline.exaggeration = 7;
-- fires: named_keys
SELECT count(*), max(k + low) FROM fact JOIN dim ON d = dim.id;
-- does not fire: named_keys
SELECT count(*), max(k + low) FROM fact JOIN dim ON d = dim.id;
-- In so small a cluster a second leg is not worth its cost.
SET ledgerline.grid_host_size = 2;
-- does not fire: host_routing
SELECT max(k + low) FROM fact JOIN dim ON d = dim.id;
SET ledgerline.grid_width = 2;
-- fires: motion_collectors
SELECT sum(DISTINCT k) FROM fact;
SET ledgerline.grid_width = 2;
-- does not fire: motion_collectors
SELECT count(*) FROM fact;
SET ledgerline.grid_width = 2;
-- fires: large_motion_allowances
SELECT count(DISTINCT k) FROM fact;
-- fires: large_motion_allowances
SELECT max(r) FROM (SELECT row_number() OVER (PARTITION BY k * 20 + g) AS r FROM fact, generate_series(1, 20) g) s;
-- does not fire: large_motion_allowances
SELECT count(DISTINCT k) FROM fact;
SET ledgerline.grid_width = 2;
-- fires: elastic_motion_buffers
SELECT count(DISTINCT k) FROM fact;
-- does not fire: elastic_motion_buffers
SELECT count(DISTINCT k) FROM fact;
-- fires: packed_identifiers
SELECT count(*), min(a), max(b::text), max(c) FROM (SELECT DISTINCT md5(nullif(k, 5)::text) AS a, md5(d::text)::uuid AS b, md5(k::text)::uuid::text AS c FROM fact) ids;
-- does not fire: packed_identifiers
SELECT count(*), min(a) FROM (SELECT DISTINCT upper(md5(k::text)) AS a FROM fact) ids;
-- fires: narrow_motion_buffers
SELECT sum(DISTINCT k) FROM fact;
-- does not fire: narrow_motion_buffers
SELECT count(*) FROM fact;
-- fires: partitioned_motion
SELECT count(*), sum(n) FROM (SELECT id % 400000 AS g, count(*) AS n FROM (SELECT id FROM lopsided UNION ALL SELECT id FROM long) ids GROUP BY 1) groups;
-- fires: partitioned_motion
SELECT sum(n) FROM (SELECT row_number() OVER (PARTITION BY id / 3 ORDER BY id) AS n FROM lopsided) numbered;
-- A relay sorts by the partitions that the senders found, for rows with a hot key too.
SET ledgerline.grid_width = 2;
SET ledgerline.force_spill = on;
SET ledgerline.broadcast = off;
-- fires: partitioned_motion
SELECT count(*), count(y.id), sum(x.id + y.id) FROM fact x LEFT JOIN fact y ON x.hot = y.k;
-- These groups are few enough to stay in one table.
-- does not fire: partitioned_motion
SELECT count(*), sum(n) FROM (SELECT owner, count(*) AS n FROM lopsided GROUP BY owner) groups;
-- fires: deferred_motion_wakeups
SELECT sum(k) FROM fact;
-- does not fire: deferred_motion_wakeups
SELECT count(*) FROM (SELECT day FROM fact LIMIT 3) few;
-- fires: perfect_hash_grouping
SELECT d, count(*) FROM fact GROUP BY d;
-- does not fire: perfect_hash_grouping
SELECT count(*), sum(n) FROM (SELECT v + d, count(*) AS n FROM fact GROUP BY 1) groups;
-- fires: perfect_hash_grouping
SELECT date_trunc('month', at), count(*) FROM fact GROUP BY 1;
-- fires: group_key_runs
SELECT (id / 100)::bigint * (id / 100) * (id / 100), count(*), sum(g) FROM long GROUP BY 1;
-- does not fire: group_key_runs
SELECT id::bigint * id * id, count(*) FROM long WHERE id < 3000 GROUP BY 1;
-- fires: single_group_batches
SELECT id / 100000, count(*), sum(g), min(g::text), count(*) FILTER (WHERE g = 1) FROM long GROUP BY 1;
-- does not fire: single_group_batches
SELECT g, count(*) FROM long GROUP BY g;
SET ledgerline.force_spill = on;
-- fires: cache_sized_buckets
SELECT sum(n) FROM (SELECT id::bigint * row_number() OVER (PARTITION BY id / 5 ORDER BY g, id) AS n FROM long) ranked;
SET ledgerline.force_spill = on;
-- does not fire: cache_sized_buckets
SELECT sum(n) FROM (SELECT rank() OVER (PARTITION BY g ORDER BY id) AS n FROM long WHERE id < 50000) ranked;
SET ledgerline.force_spill = on;
-- fires: shared_partition_sort
SELECT sum(n % 7 * id) FROM (SELECT id, row_number() OVER (PARTITION BY least(id % 4000, 2000) ORDER BY g, id % 9, id) AS n FROM long) ranked;
SET ledgerline.force_spill = on;
-- does not fire: shared_partition_sort
SELECT sum(n) FROM (SELECT rank() OVER (PARTITION BY id / 2 ORDER BY g) AS n FROM long WHERE id < 5000) ranked;
-- The planner cannot tell that each row has a group of its own.
SET ledgerline.force_spill = on;
-- fires: uncoded_group_keys
SELECT count(*), min(name) FROM (SELECT DISTINCT 'name ' || id / 2 AS name, g FROM long) names;
-- does not fire: uncoded_group_keys
SELECT count(*), min(tag) FROM (SELECT DISTINCT k, tag FROM fact) pairs;
-- fires: partial_aggregation_bypass
SELECT count(*), sum(n) FROM (SELECT id % 1000000 + g AS k, count(*) AS n FROM long GROUP BY ROLLUP (1)) groups;
-- does not fire: partial_aggregation_bypass
SELECT g, count(*) FROM long GROUP BY g;
-- fires: radix_sort
SELECT id, name FROM dim ORDER BY grp DESC, name;
-- does not fire: radix_sort
SELECT id, name FROM dim WHERE id = 7 ORDER BY name;
-- fires: string_prefix_sort
SELECT name FROM dim ORDER BY name DESC;
-- does not fire: string_prefix_sort
SELECT tag, id FROM fact WHERE id < 2000 ORDER BY tag, id;
-- fires: hashed_window_partitions
SELECT sum(step) FROM (SELECT id - lag(id) OVER (PARTITION BY v % 1000 * 1000003, tag ORDER BY k, id) AS step FROM fact) f;
-- does not fire: hashed_window_partitions
SELECT sum(step) FROM (SELECT id - lag(id) OVER (PARTITION BY d ORDER BY v) AS step FROM fact) f;

-- Evaluation of expressions.

-- fires: vectorized_kernels
SELECT id + low FROM dim;
-- fires: vectorized_kernels
SELECT sum(extract(epoch FROM at + interval '1 month 1 hour')), sum(extract(epoch FROM at - interval '13 months')),
    sum(round((amount - 100) / (d + 1), 2)), sum(floor((amount - 100) / 7)), count(*) FILTER (WHERE amount > v / 3.0 / id / 4000000),
    sum(length(tag || nullif(repeat('x', id % 40), 'x') || k))
FROM fact;
-- does not fire: vectorized_kernels
SELECT id << grp FROM dim;
-- fires: common_subexpressions
SELECT CASE WHEN b > 0 THEN a / b END, CASE WHEN b > 1 THEN a / b + 1 END, a * 3, CASE WHEN a > 3 THEN md5((a * 3)::text) END FROM tiny;
-- does not fire: common_subexpressions
SELECT count(*) > 0 FROM fact WHERE random() + id <> random() + id;
-- fires: speculative_evaluation
SELECT sum(CASE WHEN d <> 0 THEN k / d END) FROM fact;
-- does not fire: speculative_evaluation
SELECT max(CASE WHEN d = 0 THEN md5(k::text) END) FROM fact;
-- fires: dictionary_evaluation
SELECT max(md5(tag)) FROM fact;
-- does not fire: dictionary_evaluation
SELECT max(length(tag || (random() * 0)::int)) FROM fact;
-- fires: date_lookup_table
SELECT max(to_char(day, 'Day')), sum(extract(week FROM at)) FROM fact;
-- fires: date_lookup_table
SELECT to_char(at, 'YYYY-MM "HH" Dy'), count(*) FROM fact GROUP BY 1;
-- does not fire: date_lookup_table
SELECT to_char(at, 'YYYY-MM AM'), count(*) FROM fact GROUP BY 1;
-- does not fire: date_lookup_table
SELECT max(day + 1), sum(extract(hour FROM at)) FROM fact;
-- fires: case_to_dictionary
SELECT CASE WHEN a > 2 THEN 'high' WHEN a > 0 THEN 'low' END FROM tiny;
-- does not fire: case_to_dictionary
SELECT CASE WHEN id > 2 THEN 'high' ELSE name END FROM dim;
-- fires: regex_shortcuts
SELECT regexp_replace(name || 'é', '[^a-m]+', '-', 'g'), regexp_count(name || 'éé', '\D', 2), substring(name FROM '(.*)\d') FROM dim;
-- does not fire: regex_shortcuts
SELECT substring(name FROM 'n?(?:na)?'), substring(name FROM '\w+?') FROM dim;
-- fires: hashed_in_list
SELECT name IN ('name 1', 'name 2', NULL) FROM dim;
-- does not fire: hashed_in_list
SELECT id IN (1, 2) FROM dim;

-- Joins that would otherwise be quadratic.

-- fires: as_of_join
SELECT sum((SELECT low FROM dim WHERE grp = fact.d AND low <= fact.k ORDER BY low DESC LIMIT 1)) FROM fact;
-- does not fire: as_of_join
SELECT sum((SELECT low FROM dim WHERE grp = tiny.a AND low <= tiny.b ORDER BY name LIMIT 1)) FROM tiny;
-- fires: running_aggregate
SELECT sum((SELECT sum(high) FROM dim WHERE low <= fact.k)) FROM fact;
-- does not fire: running_aggregate
SELECT sum((SELECT sum(high + tiny.a) FROM dim WHERE low <= tiny.a)) FROM tiny;
-- fires: exists_to_extreme
SELECT count(*) FROM fact WHERE NOT EXISTS (SELECT FROM fact later WHERE later.d = fact.d AND later.at > fact.at);
-- does not fire: exists_to_extreme
SELECT count(*) FROM fact WHERE NOT EXISTS (SELECT FROM fact later WHERE later.id = fact.k AND later.at > fact.at);
-- fires: null_safe_equality
SELECT count(*) FROM tiny x JOIN tiny y ON x.a = y.b OR x.a IS NULL AND y.b IS NULL;
-- does not fire: null_safe_equality
SELECT count(*) FROM tiny x JOIN tiny y ON x.a = y.b OR x.a IS NULL AND y.a IS NULL;
-- fires: array_join
SELECT count(*) FROM tiny JOIN dim ON a = ANY (array_append(ARRAY[low], high));
-- does not fire: array_join
SELECT count(*) FROM tiny JOIN dim ON a < ANY (array_append(ARRAY[low], high));
-- fires: row_in_by_null_patterns
SELECT count(*) FROM tiny WHERE (a, b) NOT IN (SELECT id, grp FROM dim);
-- does not fire: row_in_by_null_patterns
SELECT count(*) FROM tiny WHERE (a, b) IN (SELECT id, grp FROM dim);
-- fires: equalities_to_list
SELECT count(*) FROM dim WHERE (id, grp) IN ((0, 0), (1, 1), (2, 2), (3, 0), (4, 1), (5, 2), (6, 0), (7, 1), (8, 2), (9, 0), (10, 1), (11, 2), (12, 0), (13, 1), (14, 2), (15, 0));
-- does not fire: equalities_to_list
SELECT count(*) FROM dim WHERE (id, grp) IN ((1, 1), (2, 2));
-- fires: recursion_keeps_table
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT id FROM t JOIN fact ON id = n + 1 WHERE n < 9) SELECT sum(n) FROM t;
-- does not fire: recursion_keeps_table
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 9) SELECT sum(n) FROM t;
