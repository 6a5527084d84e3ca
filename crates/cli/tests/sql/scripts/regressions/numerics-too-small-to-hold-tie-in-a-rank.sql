-- Numerics under 1e-38 all rank as equal in a window, where PostgreSQL tells them apart.
-- Cause: a sort key that is not shown may underflow, and the sort does not notice.
CREATE TABLE visit AS SELECT g AS id, g * 1.5::numeric AS age FROM generate_series(70, 75) g;
SELECT id, rank() OVER (ORDER BY exp(-age)) FROM visit ORDER BY id;
