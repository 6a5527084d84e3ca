//! The keywords of PostgreSQL 15, as its `pg_get_keywords()` lists them. Tools read them to decide what to quote.

use itertools::Itertools;
use model::{Type, Value};

/// The code, description and words of each category.
const CATEGORIES: [(&str, &str, &str); 4] = [
    (
        "C",
        "unreserved (cannot be function or type name)",
        "between bigint bit boolean char character coalesce dec decimal exists extract float greatest grouping \
         inout int integer interval least national nchar none normalize nullif numeric out overlay position \
         precision real row setof smallint substring time timestamp treat trim values varchar xmlattributes \
         xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable",
    ),
    (
        "R",
        "reserved",
        "all analyse analyze and any array as asc asymmetric both case cast check collate column constraint \
         create current_catalog current_date current_role current_time current_timestamp current_user default \
         deferrable desc distinct do else end except false fetch for foreign from grant group having in initially \
         intersect into lateral leading limit localtime localtimestamp not null offset on only or order placing \
         primary references returning select session_user some symmetric table then to trailing true union unique \
         user using variadic when where window with",
    ),
    (
        "T",
        "reserved (can be function or type name)",
        "authorization binary collation concurrently cross current_schema freeze full ilike inner is isnull join \
         left like natural notnull outer overlaps right similar tablesample verbose",
    ),
    (
        "U",
        "unreserved",
        "abort absolute access action add admin after aggregate also alter always asensitive assertion assignment \
         at atomic attach attribute backward before begin breadth by cache call called cascade cascaded catalog \
         chain characteristics checkpoint class close cluster columns comment comments commit committed \
         compression configuration conflict connection constraints content continue conversion copy cost csv cube \
         current cursor cycle data database day deallocate declare defaults deferred definer delete delimiter \
         delimiters depends depth detach dictionary disable discard document domain double drop each enable \
         encoding encrypted enum escape event exclude excluding exclusive execute explain expression extension \
         external family filter finalize first following force forward function functions generated global \
         granted groups handler header hold hour identity if immediate immutable implicit import include \
         including increment index indexes inherit inherits inline input insensitive insert instead invoker \
         isolation key label language large last leakproof level listen load local location lock locked logged \
         mapping match matched materialized maxvalue merge method minute minvalue mode month move name names new \
         next nfc nfd nfkc nfkd no normalized nothing notify nowait nulls object of off oids old operator option \
         options ordinality others over overriding owned owner parallel parameter parser partial partition \
         passing password plans policy preceding prepare prepared preserve prior privileges procedural procedure \
         procedures program publication quote range read reassign recheck recursive ref referencing refresh \
         reindex relative release rename repeatable replace replica reset restart restrict return returns revoke \
         role rollback rollup routine routines rows rule savepoint schema schemas scroll search second security \
         sequence sequences serializable server session set sets share show simple skip snapshot sql stable \
         standalone start statement statistics stdin stdout storage stored strict strip subscription support \
         sysid system tables tablespace temp template temporary text ties transaction transform trigger truncate \
         trusted type types uescape unbounded uncommitted unencrypted unknown unlisten unlogged until update \
         vacuum valid validate validator value varying version view views volatile whitespace within without work \
         wrapper write xml year yes zone",
    ),
];

/// The words that can name an output column only after AS.
const REQUIRE_AS: &str = "\
    array as char character create day except fetch filter for from grant group having hour intersect into \
    isnull limit minute month notnull offset on order over overlaps precision returning second to union \
    varying where window with within without year";

/// The columns of `pg_get_keywords()`, each as the type and elements of an array.
pub(crate) fn keyword_columns() -> [(Type, Vec<Value>); 5] {
    let mut columns = [
        Type::TEXT_ARRAY,
        Type::CHAR_ARRAY,
        Type::Bool.array().expect("booleans have arrays"),
        Type::TEXT_ARRAY,
        Type::TEXT_ARRAY,
    ]
    .map(|ty| (ty, Vec::new()));
    let keywords = CATEGORIES
        .into_iter()
        .flat_map(|(code, category, words)| words.split(' ').map(move |word| (word, code, category)));
    let text = |text: &str| Value::Text(text.to_owned());
    for (word, code, category) in keywords.sorted() {
        let is_bare = !REQUIRE_AS.split(' ').contains(&word);
        let label = if is_bare { "can be bare label" } else { "requires AS" };
        let row = [text(word), text(code), Value::Bool(is_bare), text(category), text(label)];
        for ((_, values), value) in columns.iter_mut().zip(row) {
            values.push(value);
        }
    }
    columns
}
