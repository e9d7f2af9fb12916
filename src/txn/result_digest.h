#pragma once

#include <string_view>

#include "proto/operation.pb.h"

// A gateway remembers each result that it gave without locks, and the rows' site compares it.
namespace interlock::txn {

// Returns `result`, with its data replaced by a SHA-256 digest if that is much smaller.
proto::OperationResult make_expected_result(const proto::OperationResult& result);
std::string encode_expected_result(const proto::OperationResult& result);  // Encodes that.
bool is_expected_result(const proto::OperationResult& expected,
                        const proto::OperationResult& result);
// As is_expected_result(), for an encoded proto::OperationResult.
bool matches_expected_result(std::string_view encoded_expected,
                             const proto::OperationResult& result);

}  // namespace interlock::txn
