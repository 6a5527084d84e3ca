-- A window over a sorted subquery takes its peers in that subquery's order, but not if its frame has EXCLUDE TIES or EXCLUDE GROUP.
-- Cause: crates/planner/src/written_order/window.rs breaks ties by adding sort keys, which would change the rows that such a frame excludes.
CREATE TABLE t (id int, k int, x int) DISTRIBUTED BY (id);
INSERT INTO t SELECT g, g % 5, g * 7919 % 1009 FROM generate_series(1, 200) g;

SELECT DISTINCT k, first_value(id) OVER (ORDER BY k GROUPS 1 PRECEDING EXCLUDE GROUP) FROM (SELECT * FROM t ORDER BY k, x) sorted;
