//! Random PL/pgSQL functions, called for each row of the tables of [`crate::ordered`].
//!
//! Their loops end, and the only error that they can let out is a division by zero, so it does not matter which row raises it.

use crate::dice::Dice;

#[derive(Clone, Copy)]
struct Nesting {
    depth: usize,
    is_in_loop: bool,
    /// A query may stand only where no loop or handler is around it.
    may_query: bool,
}

pub fn statement(dice: &Dice) -> String {
    let body = steps(dice, Nesting { depth: 0, is_in_loop: false, may_query: true });
    let options = dice.pick(&["", "STABLE", "STRICT", "STABLE STRICT"]);
    let call = format!("made({}, {})", dice.pick(&["k", "id", "v"]), dice.pick(&["k", "v", "v % 5", "3"]));
    let table = dice.pick(&["few", "several", "many"]);
    let query = match dice.below(3) {
        0 => format!("SELECT id, {call} FROM {table} WHERE id % 50 < 9"),
        1 => format!("SELECT k, sum(CASE WHEN k > {} THEN {call} END) FROM {table} GROUP BY k", dice.below(7)),
        _ => format!("SELECT count(*) FROM {table} WHERE {call} % 2 = 0"),
    };
    format!(
        "CREATE OR REPLACE FUNCTION made(a bigint, b bigint) RETURNS bigint LANGUAGE plpgsql {options} AS $$ \
         DECLARE z bigint := 1; y int; BEGIN {body} RETURN z + coalesce(y, 0); END $$; {query}"
    )
}

/// The query that calls the function, if this text ends in a [`statement`].
pub fn query_of(sql: &str) -> Option<&str> {
    Some(sql.split_once("FUNCTION made(")?.1.split_once("END $$; ")?.1)
}

fn steps(dice: &Dice, place: Nesting) -> String {
    dice.several(4, || step(dice, place)).join(" ")
}

fn step(dice: &Dice, place: Nesting) -> String {
    let variable = || dice.pick(&["a", "b", "z", "y"]);
    let value = || {
        let operator = dice.pick(&["+", "-", "*", "+", "/"]);
        format!("({} {operator} {}) % 1000", variable(), dice.pick(&[variable(), "2", "7"]))
    };
    let condition = || {
        dice.pick(&[format!("{} > {}", value(), dice.below(9)), format!("{} IS NULL", variable()), "found".to_owned()])
    };
    let inner = Nesting { depth: place.depth + 1, ..place };
    let looping = Nesting { is_in_loop: true, may_query: false, ..inner };
    match dice.below(if place.depth < 3 { 12 } else { 6 }) {
        0 => format!("IF {} THEN RETURN {}; END IF;", condition(), value()),
        1 if place.is_in_loop => format!("{} WHEN {};", dice.pick(&["EXIT", "CONTINUE"]), condition()),
        2 if place.may_query => {
            let rest = dice.pick(&[
                "k = $ ORDER BY id DESC",
                "id = $",
                "id <= $ ORDER BY id DESC LIMIT 1",
                "k = $ % 3 ORDER BY id",
            ]);
            format!(
                "SELECT v, k INTO {}, y FROM several WHERE {};",
                dice.pick(&["a", "z"]),
                rest.replace('$', variable())
            )
        }
        3 if place.may_query => format!("z := (SELECT sum(60 / (k - 2)) FROM few WHERE id = {});", variable()),
        6 | 7 => format!("IF {} THEN {} ELSE {} END IF;", condition(), steps(dice, inner), steps(dice, inner)),
        8 => {
            format!("FOR i IN 1 .. coalesce({} % 4, 2) LOOP {} z := z + i; END LOOP;", variable(), steps(dice, looping))
        }
        9 => format!(
            "DECLARE turns int := 0; BEGIN WHILE {} LOOP turns := turns + 1; EXIT WHEN turns > 3; {} END LOOP; END;",
            condition(),
            steps(dice, looping)
        ),
        10 => format!(
            "BEGIN {} IF {} THEN RAISE 'no'; END IF; EXCEPTION WHEN division_by_zero THEN {} WHEN raise_exception THEN y := 5; END;",
            steps(dice, Nesting { may_query: false, ..inner }),
            condition(),
            steps(dice, inner)
        ),
        _ => format!("{} := {};", variable(), value()),
    }
}
