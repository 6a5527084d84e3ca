-- An int2vector starts at subscript 0, which a column of plain arrays cannot hold, even if nothing reads its subscripts.
SELECT count(*) FROM (SELECT '{1}'::int2[] AS k UNION ALL SELECT '2 1'::int2vector) both_kinds WHERE 1 = ANY (k);
