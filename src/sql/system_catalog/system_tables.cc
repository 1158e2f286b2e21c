#include "sql/system_catalog/system_tables.h"

namespace snapshard::sql {

std::span<const SystemTable> GetSystemTables() {
  static constexpr SystemTable kTables[] = {
      {2601, "pg_am", WriteAccessMethods, "oid:oid amname:name amhandler:regproc amtype:char=i"},
      {2602, "pg_amop", nullptr,
       "oid:oid amopfamily:oid amoplefttype:oid amoprighttype:oid amopstrategy:int2 "
       "amoppurpose:char amopopr:oid amopmethod:oid amopsortfamily:oid"},
      {2603, "pg_amproc", nullptr,
       "oid:oid amprocfamily:oid amproclefttype:oid amprocrighttype:oid amprocnum:int2 "
       "amproc:regproc"},
      {2604, "pg_attrdef", WriteDefaults, "oid:oid adrelid:oid adnum:int2 adbin:pg_node_tree"},
      {1249, "pg_attribute", WriteAttributes,
       "attrelid:oid attname:name atttypid:oid attstattarget:int4=-1 attlen:int2 attnum:int2 "
       "attndims:int4 attcacheoff:int4=-1 atttypmod:int4 attbyval:bool attalign:char=i "
       "attstorage:char=p attcompression:char attnotnull:bool atthasdef:bool atthasmissing:bool "
       "attidentity:char attgenerated:char attisdropped:bool attislocal:bool=t attinhcount:int4 "
       "attcollation:oid attacl:_aclitem attoptions:_text attfdwoptions:_text "
       "attmissingval:_text"},
      {1261, "pg_auth_members", WriteRoleMembers,
       "roleid:oid member:oid grantor:oid=10 admin_option:bool"},
      {2605, "pg_cast", nullptr,
       "oid:oid castsource:oid casttarget:oid castfunc:oid castcontext:char castmethod:char"},
      {1259, "pg_class", WriteClasses,
       "oid:oid relname:name relnamespace:oid reltype:oid reloftype:oid relowner:oid relam:oid "
       "relfilenode:oid reltablespace:oid relpages:int4 reltuples:float4=-1 relallvisible:int4 "
       "reltoastrelid:oid relhasindex:bool relisshared:bool relpersistence:char=p relkind:char "
       "relnatts:int2 relchecks:int2 relhasrules:bool relhastriggers:bool relhassubclass:bool "
       "relrowsecurity:bool relforcerowsecurity:bool relispopulated:bool=t relreplident:char=d "
       "relispartition:bool relrewrite:oid relfrozenxid:xid relminmxid:xid relacl:_aclitem "
       "reloptions:_text relpartbound:pg_node_tree"},
      {3456, "pg_collation", WriteCollations,
       "oid:oid collname:name collnamespace:oid=11 collowner:oid=10 collprovider:char=c "
       "collisdeterministic:bool=t collencoding:int4=-1 collcollate:text collctype:text "
       "colliculocale:text collversion:text"},
      {2606, "pg_constraint", WriteConstraints,
       "oid:oid conname:name connamespace:oid contype:char condeferrable:bool condeferred:bool "
       "convalidated:bool conrelid:oid contypid:oid conindid:oid conparentid:oid confrelid:oid "
       "confupdtype:char confdeltype:char confmatchtype:char conislocal:bool=t coninhcount:int4 "
       "connoinherit:bool conkey:_int2 confkey:_int2 conpfeqop:_oid conppeqop:_oid "
       "conffeqop:_oid confdelsetcols:_int2 conexclop:_oid conbin:pg_node_tree"},
      {2607, "pg_conversion", nullptr,
       "oid:oid conname:name connamespace:oid conowner:oid conforencoding:int4 contoencoding:int4 "
       "conproc:regproc condefault:bool"},
      {1262, "pg_database", WriteDatabases,
       "oid:oid datname:name datdba:oid=10 encoding:int4=6 datlocprovider:char=c "
       "datistemplate:bool datallowconn:bool=t datconnlimit:int4=-1 datfrozenxid:xid "
       "datminmxid:xid dattablespace:oid=1663 datcollate:text=C datctype:text=C.UTF-8 "
       "daticulocale:text datcollversion:text datacl:_aclitem"},
      {2964, "pg_db_role_setting", WriteRoleSettings,
       "setdatabase:oid setrole:oid setconfig:_text"},
      {826, "pg_default_acl", WriteDefaultPrivileges,
       "oid:oid defaclrole:oid defaclnamespace:oid defaclobjtype:char defaclacl:_aclitem"},
      {2608, "pg_depend", WriteDependencies,
       "classid:oid objid:oid objsubid:int4 refclassid:oid refobjid:oid refobjsubid:int4 "
       "deptype:char"},
      {2609, "pg_description", WriteDescriptions,
       "objoid:oid classoid:oid objsubid:int4 description:text"},
      {3501, "pg_enum", WriteEnumLabels,
       "oid:oid enumtypid:oid enumsortorder:float4 enumlabel:name"},
      {3466, "pg_event_trigger", WriteEventTriggers,
       "oid:oid evtname:name evtevent:name evtowner:oid evtfoid:oid evtenabled:char evttags:_text"},
      {3079, "pg_extension", WriteExtensions,
       "oid:oid extname:name extowner:oid extnamespace:oid extrelocatable:bool extversion:text "
       "extconfig:_oid extcondition:_text"},
      {2328, "pg_foreign_data_wrapper", nullptr,
       "oid:oid fdwname:name fdwowner:oid fdwhandler:oid fdwvalidator:oid fdwacl:_aclitem "
       "fdwoptions:_text"},
      {1417, "pg_foreign_server", nullptr,
       "oid:oid srvname:name srvowner:oid srvfdw:oid srvtype:text srvversion:text srvacl:_aclitem "
       "srvoptions:_text"},
      {3118, "pg_foreign_table", nullptr, "ftrelid:oid ftserver:oid ftoptions:_text"},
      {2610, "pg_index", WriteIndexes,
       "indexrelid:oid indrelid:oid indnatts:int2 indnkeyatts:int2 indisunique:bool "
       "indnullsnotdistinct:bool indisprimary:bool indisexclusion:bool indimmediate:bool=t "
       "indisclustered:bool indisvalid:bool indcheckxmin:bool indisready:bool=t indislive:bool=t "
       "indisreplident:bool indkey:int2vector indcollation:oidvector indclass:oidvector "
       "indoption:int2vector indexprs:pg_node_tree indpred:pg_node_tree"},
      {2611, "pg_inherits", WriteInheritance,
       "inhrelid:oid inhparent:oid inhseqno:int4 inhdetachpending:bool"},
      {3394, "pg_init_privs", WriteInitialPrivileges,
       "objoid:oid classoid:oid objsubid:int4 privtype:char=i initprivs:_aclitem"},
      {2612, "pg_language", WriteLanguages,
       "oid:oid lanname:name lanowner:oid lanispl:bool lanpltrusted:bool lanplcallfoid:oid "
       "laninline:oid lanvalidator:oid lanacl:_aclitem"},
      {2995, "pg_largeobject_metadata", nullptr, "oid:oid lomowner:oid lomacl:_aclitem"},
      {12038, "pg_matviews", WriteMaterializedViews,
       "schemaname:name matviewname:name matviewowner:name tablespace:name hasindexes:bool "
       "ispopulated:bool definition:text"},
      {2615, "pg_namespace", WriteNamespaces, "oid:oid nspname:name nspowner:oid nspacl:_aclitem"},
      {2616, "pg_opclass", WriteOperatorClasses,
       "oid:oid opcmethod:oid opcname:name opcnamespace:oid opcowner:oid opcfamily:oid "
       "opcintype:oid opcdefault:bool opckeytype:oid"},
      {2617, "pg_operator", nullptr,
       "oid:oid oprname:name oprnamespace:oid oprowner:oid oprkind:char oprcanmerge:bool "
       "oprcanhash:bool oprleft:oid oprright:oid oprresult:oid oprcom:oid oprnegate:oid "
       "oprcode:regproc oprrest:regproc oprjoin:regproc"},
      {2753, "pg_opfamily", nullptr,
       "oid:oid opfmethod:oid opfname:name opfnamespace:oid opfowner:oid"},
      {3350, "pg_partitioned_table", WritePartitionedTables,
       "partrelid:oid partstrat:char partnatts:int2 partdefid:oid partattrs:int2vector "
       "partclass:oidvector partcollation:oidvector partexprs:pg_node_tree"},
      {3256, "pg_policy", WritePolicies,
       "oid:oid polname:name polrelid:oid polcmd:char polpermissive:bool polroles:_oid "
       "polqual:pg_node_tree polwithcheck:pg_node_tree"},
      {1255, "pg_proc", WriteRoutines,
       "oid:oid proname:name pronamespace:oid proowner:oid prolang:oid procost:float4 "
       "prorows:float4 provariadic:oid prosupport:regproc prokind:char prosecdef:bool "
       "proleakproof:bool proisstrict:bool proretset:bool provolatile:char proparallel:char "
       "pronargs:int2 pronargdefaults:int2 prorettype:oid proargtypes:oidvector "
       "proallargtypes:_oid proargmodes:_char proargnames:_text proargdefaults:pg_node_tree "
       "protrftypes:_oid prosrc:text probin:text prosqlbody:pg_node_tree proconfig:_text "
       "proacl:_aclitem"},
      {6104, "pg_publication", WritePublications,
       "oid:oid pubname:name pubowner:oid puballtables:bool pubinsert:bool pubupdate:bool "
       "pubdelete:bool pubtruncate:bool pubviaroot:bool"},
      {6237, "pg_publication_namespace", WritePublicationSchemas,
       "oid:oid pnpubid:oid pnnspid:oid"},
      {6106, "pg_publication_rel", WritePublicationTables,
       "oid:oid prpubid:oid prrelid:oid prqual:pg_node_tree prattrs:int2vector"},
      {3541, "pg_range", nullptr,
       "rngtypid:oid rngsubtype:oid rngmultitypid:oid rngcollation:oid rngsubopc:oid "
       "rngcanonical:regproc rngsubdiff:regproc"},
      {2618, "pg_rewrite", WriteRules,
       "oid:oid rulename:name=_RETURN ev_class:oid ev_type:char=1 ev_enabled:char=O "
       "is_instead:bool=t ev_qual:pg_node_tree ev_action:pg_node_tree"},
      {12000, "pg_roles", WriteRoles,
       "rolname:name rolsuper:bool rolinherit:bool=t rolcreaterole:bool rolcreatedb:bool "
       "rolcanlogin:bool rolreplication:bool rolconnlimit:int4=-1 rolpassword:text=******** "
       "rolvaliduntil:timestamptz rolbypassrls:bool rolconfig:_text oid:oid"},
      {12099, "pg_seclabels", nullptr,
       "objoid:oid classoid:oid objsubid:int4 objtype:text objnamespace:oid objname:text "
       "provider:text label:text"},
      {2224, "pg_sequence", WriteSequences,
       "seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8 seqmin:int8 "
       "seqcache:int8 seqcycle:bool"},
      {3592, "pg_shseclabel", nullptr, "objoid:oid classoid:oid provider:text label:text"},
      {3381, "pg_statistic_ext", nullptr,
       "oid:oid stxrelid:oid stxname:name stxnamespace:oid stxowner:oid stxstattarget:int4 "
       "stxkeys:int2vector stxkind:_char stxexprs:pg_node_tree"},
      {6100, "pg_subscription", nullptr,
       "oid:oid subdbid:oid subskiplsn:text subname:name subowner:oid subenabled:bool "
       "subbinary:bool substream:bool subtwophasestate:char subdisableonerr:bool subconninfo:text "
       "subslotname:name subsynccommit:text subpublications:_text"},
      {1213, "pg_tablespace", WriteTablespaces,
       "oid:oid spcname:name spcowner:oid=10 spcacl:_aclitem spcoptions:_text"},
      {3576, "pg_transform", nullptr,
       "oid:oid trftype:oid trflang:oid trffromsql:regproc trftosql:regproc"},
      {2620, "pg_trigger", WriteTriggers,
       "oid:oid tgrelid:oid tgparentid:oid tgname:name tgfoid:oid tgtype:int2 tgenabled:char "
       "tgisinternal:bool tgconstrrelid:oid tgconstrindid:oid tgconstraint:oid tgdeferrable:bool "
       "tginitdeferred:bool tgnargs:int2 tgattr:int2vector tgargs:bytea tgqual:pg_node_tree "
       "tgoldtable:name tgnewtable:name"},
      {3602, "pg_ts_config", nullptr,
       "oid:oid cfgname:name cfgnamespace:oid cfgowner:oid cfgparser:oid"},
      {3600, "pg_ts_dict", nullptr,
       "oid:oid dictname:name dictnamespace:oid dictowner:oid dicttemplate:oid "
       "dictinitoption:text"},
      {3601, "pg_ts_parser", nullptr,
       "oid:oid prsname:name prsnamespace:oid prsstart:regproc prstoken:regproc prsend:regproc "
       "prsheadline:regproc prslextype:regproc"},
      {3764, "pg_ts_template", nullptr,
       "oid:oid tmplname:name tmplnamespace:oid tmplinit:regproc tmpllexize:regproc"},
      {1247, "pg_type", WriteTypes,
       "oid:oid typname:name typnamespace:oid=11 typowner:oid=10 typlen:int2 typbyval:bool "
       "typtype:char typcategory:char typispreferred:bool typisdefined:bool=t typdelim:char=, "
       "typrelid:oid typsubscript:regproc typelem:oid typarray:oid typinput:regproc "
       "typoutput:regproc typreceive:regproc typsend:regproc typmodin:regproc typmodout:regproc "
       "typanalyze:regproc typalign:char=i typstorage:char=p typnotnull:bool typbasetype:oid "
       "typtypmod:int4=-1 typndims:int4 typcollation:oid typdefaultbin:pg_node_tree "
       "typdefault:text typacl:_aclitem"},
      {12300, "snapshard_distribution", WriteDistribution,
       "schema_name:name table_name:name method:text column_name:name is_explicit:bool"},
  };
  return kTables;
}

}  // namespace snapshard::sql
