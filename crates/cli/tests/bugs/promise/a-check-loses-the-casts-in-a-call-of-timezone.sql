-- After ALTER COLUMN ... TYPE, a check that passed a date to `timezone` converts the timestamp the other way.
-- Cause: PostgreSQL keeps the cast to timestamptz in a plain call, but not in AT TIME ZONE. Both are stored alike here.
SET timezone = 'UTC';
CREATE TABLE closed (id int, day date CHECK (timezone('Asia/Tokyo', day) <= '2020-01-01 12:00')) DISTRIBUTED BY (id);
ALTER TABLE closed ALTER day TYPE timestamp;
INSERT INTO closed VALUES (1, '2020-01-01 12:00');
