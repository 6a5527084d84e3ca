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
