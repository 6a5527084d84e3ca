-- A volatile ON is tested once, and every copy of a replicated table then changes the same rows.
-- The blocks hide the counts of rows, which are random.
CREATE TABLE news AS SELECT generate_series(1, 300) AS id;
CREATE TABLE rate (id int, price int) DISTRIBUTED REPLICATED;
INSERT INTO rate SELECT id, 0 FROM news, generate_series(1, 2);
CREATE VIEW prices AS SELECT news.id, count(price) AS rates, sum(price) AS total FROM news LEFT JOIN rate USING (id) GROUP BY 1;

DO $$ BEGIN MERGE INTO rate USING news ON rate.id = news.id AND random() < 0.5
    WHEN MATCHED THEN UPDATE SET price = price + news.id; END $$;
DO $$ BEGIN MERGE INTO rate USING news ON rate.id = news.id AND random() * news.id < rate.id / 2
    WHEN MATCHED THEN UPDATE SET price = price + news.id
    WHEN NOT MATCHED AND news.id < 0 THEN INSERT VALUES (0, 0); END $$;
SELECT rates, count(*) FROM prices GROUP BY 1;

DO $$ BEGIN MERGE INTO rate USING news ON rate.id = news.id AND (SELECT random() * news.id < rate.id / 2)
    WHEN MATCHED AND news.id % 2 = 0 THEN DELETE
    WHEN MATCHED THEN UPDATE SET price = price + 1
    WHEN NOT MATCHED THEN INSERT VALUES (news.id, 7); END $$;
SELECT sum(rates) = (SELECT count(*) FROM rate), sum(total) = (SELECT sum(price) FROM rate) FROM prices;

MERGE INTO rate USING news ON random() < 2 AND news.id < 3 WHEN MATCHED THEN DELETE;
