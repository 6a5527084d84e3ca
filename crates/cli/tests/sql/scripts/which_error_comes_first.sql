-- Found by the fuzzer of syntax.

-- A LIKE pattern that ends in its escape is an error only if matching reaches that.
CREATE TABLE words (word text, pattern text) DISTRIBUTED BY (word);
INSERT INTO words VALUES ('', 'b\'), ('a', 'a\'), ('ba', 'ba%\'), (NULL, '\');
SELECT word LIKE pattern, word NOT LIKE 'a\', word ILIKE '%A\', word LIKE 'c!' ESCAPE '!' FROM words ORDER BY word;
SELECT word LIKE 'b\' FROM words;
SELECT word LIKE pattern || '\\' FROM words ORDER BY word;
SELECT '' LIKE '\', '' LIKE '%\', 'a' LIKE '_\', 'a' LIKE '_%\', 'a' LIKE '%__\', '%a' LIKE '\%_\', 'ba' LIKE '%_a\';
SELECT 'a' LIKE '\';
SELECT 'a' LIKE '%\';
SELECT 'a' LIKE '%_\';
SELECT 'a' LIKE '%_%\';
SELECT '\a' LIKE '\\%_\';
SELECT 'bab' LIKE '%a\';

-- Of a syntax error and a bad escape, the earlier is reported.
SELECT 1 1, E'\xff';
SELECT 1_0, E'a', E'\xfe';
SELECT 1 < 2 < 3, e'\u12';
SELECT U&'\zz' ~ E'\xff';
SELECT E'\xfe', 1 1;
SELECT (E'a' || E'\u12') 1;
SELECT 1 1 NOT E'\0';
SELECT true BETWEEN NOT E'\0';

-- A constant that fails is not hidden by a NULL beside it, or by a later operand of AND or OR.
SELECT 1 / 0 + NULL::int;
SELECT NULL::bool = (length(word) > 1 / 0) FROM words;
SELECT NULL::bool = (a / 0 > 1) FROM (VALUES (3)) t (a);
SELECT |/ a > 1 OR true FROM (VALUES (-3)) t (a);
SELECT true OR |/ a > 1 FROM (VALUES (-3)) t (a);
SELECT ||/ 6, ||/ 27;

-- A schema that is not there is blamed before the function that it would hold.
SELECT nowhere.length('a');
SELECT * FROM nowhere.length('a');
SELECT public.nothing('a');
