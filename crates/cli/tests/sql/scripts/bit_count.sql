-- The number of set bits in a bytea.
CREATE TABLE flags (id int, bits bytea) DISTRIBUTED BY (id);
INSERT INTO flags VALUES (1, '\x01'), (2, '\x0000'), (3, '\xff7f80'), (4, ''), (5, NULL), (6, '\x1234567890abcdef01');
SELECT id, bit_count(bits) FROM flags ORDER BY id;
SELECT sum(bit_count(bits || bits)) FROM flags WHERE bit_count(bits) > 1;
SELECT bit_count('\x1234567890'::bytea), bit_count(NULL::bytea), bit_count(decode(repeat('ff', 100000), 'hex'));
SELECT bit_count(1);
