#pragma once

#include "coordinator/session/cache/call_profile.h"
#include "coordinator/session/cache/statement_cache.h"
#include "sql/routine/variables.h"

namespace snapshard {

// The parsed body of a routine, with the plans and the bound expressions of its queries.
class CompiledRoutine {
 public:
  struct BoundExpression {
    std::weak_ptr<const sql::Catalog> catalog;
    sql::AccessContext access;
    std::vector<sql::Type> types;
    sql::ExpressionPtr expression;  // May be null.
    // These are as in sql::BindResult.
    std::vector<ObjectId> domain_ids;
    std::vector<ObjectId> function_grant_ids;
  };

  // May suspend a computation, as AddWork() does.
  static Result<std::shared_ptr<CompiledRoutine>> Create(
      std::shared_ptr<const sql::RoutineDefinition> definition);

  const sql::RoutineDefinition& GetDefinition() const { return *definition_; }
  const sql::program::Program& GetProgram() const { return program_; }

  std::shared_ptr<ParsedStatement> GetStatement(sql::program::QueryIndex index,
                                                const sql::program::QueryInputs& inputs);

  // As ProgramHost::FindExpression(). The expression uses the session only to call routines. The
  // result is valid until the next call.
  const BoundExpression& FindExpression(sql::program::QueryIndex index,
                                        const sql::program::QueryInputs& inputs,
                                        const std::shared_ptr<const sql::Catalog>& catalog,
                                        const sql::AccessContext& access);

  // Returns the profile of its calls under `catalog` and `access`, which it creates on demand.
  std::shared_ptr<CallProfile> GetProfile(const std::shared_ptr<const sql::Catalog>& catalog,
                                          const sql::AccessContext& access);

  // As in ProgramHost.
  bool IsRaiseUnlikely() const { return success_count_ >= kMinSuccessCount; }
  void RecordSuccess() { ++success_count_; }
  void RecordRaise() { success_count_ = 0; }

 private:
  // A wrong prediction aborts the later holders of the call's rows. See
  // journal/stored-functions.md.
  static constexpr uint64_t kMinSuccessCount = 48;

  struct CachedQuery {
    // The other members are valid only for these two.
    std::vector<sql::ast::NameList> expanded_names;
    std::vector<size_t> ascii_only_indexes;
    std::shared_ptr<ParsedStatement> statement;
    std::vector<BoundExpression> expressions;
  };

  CachedQuery& GetCachedQuery(sql::program::QueryIndex index,
                              const sql::program::QueryInputs& inputs);

  std::shared_ptr<const sql::RoutineDefinition> definition_;
  sql::program::Program program_;
  std::vector<CachedQuery> queries_;
  std::vector<std::shared_ptr<CallProfile>> profiles_;  // The newest is first.
  uint64_t success_count_ = 0;                          // Since the last RecordRaise().
  MemoryCharge memory_charge_;                          // Only if the cache does not bound it.
};

// The compiled routines that the sessions of one loop share.
class RoutineCache {
 public:
  // As in StatementCache.
  static constexpr size_t kMaxTotalBodySize = size_t{512} << 10;
  static constexpr size_t kMaxBodySize = size_t{64} << 10;

  // `definition` is in `catalog`.
  Result<std::shared_ptr<CompiledRoutine>> Compile(const sql::Catalog& catalog,
                                                   const sql::RoutineDefinition& definition);
  // Returns the fragment with the CallCatalog, or null if that exceeds kMaxCallCatalogSize.
  // `catalog` is the decoded `image`.
  std::shared_ptr<const FragmentCode> GetCatalogCode(const sql::Catalog& catalog,
                                                     const CatalogImage& image);

 private:
  // An entry retains its definition, so no other one can have that address.
  std::map<const sql::RoutineDefinition*, std::shared_ptr<CompiledRoutine>> entries_;
  size_t total_size_ = 0;
  SnapshotVersion catalog_code_version_ = 0;
  std::map<ObjectId, std::shared_ptr<const FragmentCode>> catalog_codes_;  // By database.
};

}  // namespace snapshard
