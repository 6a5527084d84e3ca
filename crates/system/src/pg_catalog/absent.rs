//! The catalogs of things that Ledgerline does not have, such as indexes and triggers. Clients join to them all the same.

use model::Registry;

use crate::relation::empty_relations;
use crate::{Module, Snapshot};

pub const MODULE: Module<Snapshot> = Module {
    relations: empty_relations! {
        pg_catalog.pg_aggregate(2600) {
            aggfnoid: Reg(Registry::Proc), aggkind: InternalChar, aggnumdirectargs: Int2,
            aggtransfn: Reg(Registry::Proc), aggfinalfn: Reg(Registry::Proc), aggcombinefn: Reg(Registry::Proc),
            aggserialfn: Reg(Registry::Proc), aggdeserialfn: Reg(Registry::Proc), aggmtransfn: Reg(Registry::Proc),
            aggminvtransfn: Reg(Registry::Proc), aggmfinalfn: Reg(Registry::Proc), aggfinalextra: Bool,
            aggmfinalextra: Bool, aggfinalmodify: InternalChar, aggmfinalmodify: InternalChar, aggsortop: Oid,
            aggtranstype: Oid, aggtransspace: Int4, aggmtranstype: Oid, aggmtransspace: Int4, agginitval: Text,
            aggminitval: Text,
        }
        pg_catalog.pg_available_extensions(12081) {
            name: Name, default_version: Text, installed_version: Text, comment: Text,
        }
        pg_catalog.pg_conversion(2607) {
            oid: Oid, conname: Name, connamespace: Oid, conowner: Oid, conforencoding: Int4, contoencoding: Int4,
            conproc: Reg(Registry::Proc), condefault: Bool,
        }
        pg_catalog.pg_event_trigger(3466) {
            oid: Oid, evtname: Name, evtevent: Name, evtowner: Oid, evtfoid: Oid, evtenabled: InternalChar,
            evttags: TEXT_ARRAY,
        }
        pg_catalog.pg_opclass(2616) {
            oid: Oid, opcmethod: Oid, opcname: Name, opcnamespace: Oid, opcowner: Oid, opcfamily: Oid, opcintype: Oid,
            opcdefault: Bool, opckeytype: Oid,
        }
        pg_catalog.pg_opfamily(2753) {
            oid: Oid, opfmethod: Oid, opfname: Name, opfnamespace: Oid, opfowner: Oid,
        }
        pg_catalog.pg_publication(6104) {
            oid: Oid, pubname: Name, pubowner: Oid, puballtables: Bool, pubinsert: Bool, pubupdate: Bool,
            pubdelete: Bool, pubtruncate: Bool, pubviaroot: Bool,
        }
        pg_catalog.pg_publication_namespace(6237) {
            oid: Oid, pnpubid: Oid, pnnspid: Oid,
        }
        pg_catalog.pg_publication_rel(6106) {
            oid: Oid, prpubid: Oid, prrelid: Oid, prqual: NodeTree, prattrs: Int2Vector,
        }
        pg_catalog.pg_range(3541) {
            rngtypid: Oid, rngsubtype: Oid, rngmultitypid: Oid, rngcollation: Oid, rngsubopc: Oid,
            rngcanonical: Reg(Registry::Proc), rngsubdiff: Reg(Registry::Proc),
        }
        pg_catalog.pg_rules(12023) {
            schemaname: Name, tablename: Name, rulename: Name, definition: Text,
        }
        pg_catalog.pg_statistic_ext(3381) {
            oid: Oid, stxrelid: Oid, stxname: Name, stxnamespace: Oid, stxowner: Oid, stxstattarget: Int4,
            stxkeys: Int2Vector, stxkind: CHAR_ARRAY, stxexprs: NodeTree,
        }
        pg_catalog.pg_trigger(2620) {
            oid: Oid, tgrelid: Oid, tgparentid: Oid, tgname: Name, tgfoid: Oid, tgtype: Int2, tgenabled: InternalChar,
            tgisinternal: Bool, tgconstrrelid: Oid, tgconstrindid: Oid, tgconstraint: Oid, tgdeferrable: Bool,
            tginitdeferred: Bool, tgnargs: Int2, tgattr: Int2Vector, tgargs: Bytea, tgqual: NodeTree, tgoldtable: Name,
            tgnewtable: Name,
        }
    },
    functions: &[],
};
