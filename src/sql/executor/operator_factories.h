#pragma once

// One factory per kind of node, for CreateOperator().

#include "sql/executor/operator.h"

namespace snapshard::sql {

struct OperatorSetup {
  const PhysicalNode& node;
  ExecutionState& state;
  OperatorPtr input;        // Replaces the first child, if it is set.
  OperatorPtr right_input;  // The same for the second child of a Join.

  size_t GetColumnCount() const { return node.columns.size(); }
  size_t GetInputColumnCount() const { return node.children[0].columns.size(); }
  // Returns the operator of the first child.
  OperatorPtr TakeInput() {
    return input ? std::move(input) : CreateOperator(node.children[0], state);
  }
};

// The base of an operator for a node of type Operation.
template <typename Operation>
class NodeOperator : public Operator {
 public:
  NodeOperator(const Operation& operation, const OperatorSetup& setup)
      : operation_(operation), node_(setup.node), state_(setup.state) {}

 protected:
  size_t GetColumnCount() const { return node_.columns.size(); }

  const Operation& operation_;
  const PhysicalNode& node_;
  ExecutionState& state_;
};

// The base of an operator that reads its first child row by row.
template <typename Operation>
class ReadingOperator : public NodeOperator<Operation> {
 public:
  ReadingOperator(const Operation& operation, OperatorSetup& setup)
      : NodeOperator<Operation>(operation, setup), input_(setup.TakeInput(), setup.state) {}

 protected:
  size_t GetInputColumnCount() const { return this->node_.children[0].columns.size(); }

  RowReader input_;
};

OperatorPtr MakeOperator(const physical::Values& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Scan& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Filter& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Project& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::FunctionScan& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Aggregate& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Window& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Sort& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Distinct& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Limit& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Append& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Join& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Apply& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::AdaptiveJoin& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::BatchedSemiJoin& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::SubqueryResult& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Cache& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::ComputeKey& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::LockKey& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::FindConflict& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::WriteRow& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::WriteEntry& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::RaiseError& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Exchange& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::ExchangeScan& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::SampleKeys& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Parallel& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Remote& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::RemoteApply& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::BufferScan& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::Enqueue& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::RecursiveUnion& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::SplitBatches& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::CollectedScan& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::SourceScan& operation, OperatorSetup& setup);
OperatorPtr MakeOperator(const physical::VirtualTableScan& operation, OperatorSetup& setup);

}  // namespace snapshard::sql
