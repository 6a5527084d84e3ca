-- Some of these once collided under every seed, and the join's table was never finished.
CREATE TABLE amounts (n numeric) DISTRIBUTED REPLICATED;
INSERT INTO amounts SELECT generate_series(0, 20000);
SELECT count(*) FROM amounts a JOIN amounts b USING (n);
