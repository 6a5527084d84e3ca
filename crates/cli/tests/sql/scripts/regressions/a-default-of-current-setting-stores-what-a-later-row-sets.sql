-- A column's default is `current_setting`. Functions in VALUES change that setting, and every row stores its last value.
--
-- Promise: a change of a setting is seen by the rest of its statement, and by nothing before it.
-- Cause: `may_depend_on_setting` in crates/sql/src/routine/earlier_values.rs knows only settings of times, so the default is left to the plan.
-- Control: the first INSERT, where the call is written out.
SET app.clerk = 'nobody';
CREATE FUNCTION act_as(clerk text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.clerk', clerk, true); RETURN clerk; END $$;
CREATE TABLE entry (clerk text DEFAULT current_setting('app.clerk'), id int, note text);
INSERT INTO entry VALUES (current_setting('app.clerk'), 1, act_as('ann')), (current_setting('app.clerk'), 2, act_as('bob'));
INSERT INTO entry (id, note) VALUES (3, ''), (4, act_as('ann')), (5, ''), (6, act_as('bob'));
INSERT INTO entry (id, note) VALUES (7, act_as('ann'));
SELECT * FROM entry ORDER BY id;
