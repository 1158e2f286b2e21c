#pragma once

#include <cstdint>

namespace snapshard::coordinator {

// What the recent requests to one group predict for the next. A wrong prediction costs only time.
class ContentionHistory {
 public:
  void RecordRequest() { trial_score_ -= trial_score_ / kDecayDivisor; }
  void RecordTrial() { trial_score_ += kScale / kDecayDivisor; }
  void RecordOrdering(bool has_other_groups) {
    agreement_score_ +=
        ((has_other_groups ? kScale : 0) - agreement_score_) / kAgreementDecayDivisor;
  }

  // At least one request in 32 has run a trial.
  bool IsTrialLikely() const { return trial_score_ > kScale / 32; }
  // Most of the ordered transactions have had claims on other groups too.
  bool IsAgreementLikely() const { return IsTrialLikely() && agreement_score_ > kScale / 2; }

 private:
  static constexpr int32_t kScale = 1 << 16;
  static constexpr int32_t kDecayDivisor = 64;
  static constexpr int32_t kAgreementDecayDivisor = 8;

  // Exponential averages, as fractions of kScale.
  int32_t trial_score_ = 0;
  int32_t agreement_score_ = 0;
};

}  // namespace snapshard::coordinator
