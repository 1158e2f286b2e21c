#include "sql/functions/numeric_variance.h"

#include "common/codec.h"

namespace snapshard::sql {

void ExactMoments::RaiseScale(int scale) {
  if (scale <= scale_) return;
  const ArbitraryInteger factor = GetBigPowerOfTen(scale - std::exchange(scale_, scale));
  sum_ *= factor;
  square_sum_ *= factor * factor;
}

Status ExactMoments::Add(const Value& value) {
  const Numeric number =
      value.GetKind() == ValueKind::kInteger ? Numeric(value.AsInteger()) : value.AsNumeric();
  ++count_;
  is_finite_ &= number.IsFinite();
  if (!is_finite_) return {};
  RaiseScale(number.GetScale());
  const Int128 coefficient = number.IsSmall() ? number.GetSmallCoefficient() : 0;
  if (number.IsSmall() && number.GetScale() == scale_ &&
      coefficient == static_cast<int64_t>(coefficient)) {
    term_ = static_cast<int64_t>(coefficient);
  } else {
    term_ = ScaleCoefficient(number, scale_);
  }
  sum_ += term_;
  mpz_addmul(square_sum_.backend().data(), term_.backend().data(), term_.backend().data());
  return {};
}

Status ExactMoments::Merge(const ExactMoments& other) {
  ExactMoments addend = other;
  RaiseScale(addend.scale_);
  addend.RaiseScale(scale_);
  count_ += addend.count_;
  is_finite_ &= addend.is_finite_;
  sum_ += addend.sum_;
  square_sum_ += addend.square_sum_;
  return {};
}

Result<Numeric> ExactMoments::GetVariance(int correction) const {
  if (!is_finite_) return Numeric::MakeNaN();
  const ArbitraryInteger numerator = square_sum_ * count_ - sum_ * sum_;
  if (numerator <= 0) return Numeric();
  // The quotient has far fewer fractional digits, so this truncation cannot change its rounding.
  const int scale = std::min(2 * scale_, Numeric::kMaxScale);
  ASSIGN_OR_RETURN(const Numeric dividend,
                   Numeric::FromBig({numerator / GetBigPowerOfTen(2 * scale_ - scale)}, scale));
  return dividend.Divide(Numeric(Int128{count_} * (count_ - correction)));
}

void ExactMoments::EncodeTo(Encoder& encoder) const {
  encoder.Write(std::tuple(count_, is_finite_, scale_, sum_.str(), square_sum_.str()));
}

void ExactMoments::DecodeFrom(Decoder& decoder) {
  auto fields = std::tie(count_, is_finite_, scale_);
  decoder.Read(fields);
  if (scale_ < 0 || scale_ > Numeric::kMaxScale) decoder.Fail();
  for (ArbitraryInteger* sum : {&sum_, &square_sum_}) {
    if (mpz_set_str(sum->backend().data(), decoder.Read<std::string>().c_str(), 10) != 0)
      decoder.Fail();
  }
}

}  // namespace snapshard::sql
