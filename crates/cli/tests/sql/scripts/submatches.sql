-- Which text a regular expression and its groups take: by length, as POSIX has it, and not by order, as Perl does.
CREATE TABLE word (w text);
CREATE TABLE pattern (p text);
INSERT INTO word VALUES (''), ('a'), ('aab'), ('abcd'), ('baabca'), ('abab'), ('XY1234Z'), ('weeknights'), ('é1é22');
INSERT INTO pattern VALUES
    ('a*(ab)*'), ('(a|ab)(c|bcd)(d*)'), ('(week|wee)(night|knights)'), ('Y*([0-9]{1,3})'), ('Y*?([0-9]{1,3})'),
    ('(.*)(\d+)(.*)'), ('(.*?)(\d+)(.*)'), ('(?:(.*?)(\d+)(.*)){1,1}'), ('.*?a?'), ('.|a*?'), ('a?b??'), ('(a?)??'),
    ('(b*)*?'), ('(a*)*'), ('(a*)+'), ('(a|b)*'), ('((a)|(b))+'), ('(ab?){2}'), ('^(.+?)(b*)$'), ('\m(.)(.*?)\M'),
    ('(?i)(A+?)(B|BC)'), ('(?x) (a +) ( b ? )');
SELECT w, p, regexp_replace(w, p, '<\&|\1|\2|\3>', 'g'), substring(w FROM p), regexp_count(w, p), regexp_substr(w, p, 1, 2, '', 1)
FROM word, pattern;
SELECT w, substring(w FROM '%#"a+#"%' FOR '#'), substring(w FROM 'a*#"%#"b*' FOR '#'), substring(w FROM '_#"%' FOR '#') FROM word;

-- Patterns that are drawn from pieces, since sets of positions are kept as runs and a class is passed in one step.
CREATE TABLE piece (pieces text[]) DISTRIBUTED REPLICATED;
INSERT INTO piece VALUES (string_to_array('a b é ab . a* b+ é* .* .+ [ab]* [^a]+ [aé]? .{1,2} [^b]{2,} a*? .*? .+? [^é]{0,2}? (?:ab)? (?:ab|a) (?:a|é)* $ \y', ' '));
CREATE TABLE drawn AS
SELECT format((ARRAY['%s(%s)%s(%s)', '(%s)(%s%s)%s', '(%s%s)(%s)(%s)', '%s(%s|%s)(%s)', '%s((%s)%s)%s', '(%s%s)?%s(%s)'])[1 + n % 6],
    pieces[1 + get_byte(dice, 0) % 24], pieces[1 + get_byte(dice, 1) % 24], pieces[1 + get_byte(dice, 2) % 24], pieces[1 + get_byte(dice, 3) % 24]) AS p
FROM piece, (SELECT n, decode(md5(n::text), 'hex') AS dice FROM generate_series(1, 150) n) throws;
SELECT p, regexp_replace('abéab aab', p, '<\&|\1|\2|\3>', 'g'), regexp_match('ébbaéé𝄞ab', p), substring('' FROM p) FROM drawn;

-- Only ASCII letters have a case: not the Kelvin sign, the long s or an accented letter.
CREATE TABLE letters (c text) DISTRIBUTED RANDOMLY;
INSERT INTO letters VALUES ('k'), ('K'), (chr(8490)), ('s'), ('S'), (chr(383)), ('é'), ('É'), ('-'), (']'), ('_'), ('A'), ('Ab'), (chr(1051)), ('7');
SELECT c, p, c ~ p, c ~* p, regexp_replace(c, p, '*', 'gi'), substring(c FROM '(?i)(' || p || ')') FROM letters,
    (VALUES ('k'), ('S'), (chr(8490)), (chr(383)), ('[k]'), ('[^k]'), ('[a-z]'), ('[^R-T]'), ('[J-l]'), ('\w'), ('\W'), ('[\W]'), ('[[:upper:]]'),
        ('[^[:lower:]]'), ('[[:alpha:]]'), ('[é]'), ('[à-ÿ]'), ('É'), ('\x4b'), ('\u006b'), ('[\U0000004b]'), ('\x41b'), ('\x7'), ('[]k]'),
        ('[k-]'), ('[-k]'), ('[--/]'), ('[\x41-\x4b]')) v(p)
ORDER BY 1, 2;
SELECT c, regexp_like(c, 'k', 'iq'), regexp_like(c, 'k # kelvin', 'ix'), c ILIKE 'k', lower(c), upper(c), initcap(c) FROM letters ORDER BY 1;
SELECT 'a' ~ '[z-a]';
SELECT 'a' ~ '[\d-z]';
SELECT 'a' ~ '[\y]';
SELECT 'a' ~ '\u41';
SELECT 'a' ~ '\x{61}';
-- A repeat that gets nothing of the match, though its one possible round would take something.
SELECT regexp_match('a', '($|ab*)*a');
