#pragma once

#include "sql/bind/bind_context.h"
#include "sql/bind/routine_signature.h"

namespace interlock::sql {

// Binds the PL/pgSQL body of `signature`. `node` is its logical::Call, whose arguments are the
// parameters of `context`. Sets the call's procedure, inputs and result columns. Throws Error.
void bind_procedure(BindContext& context, const Signature& signature, LogicalNode& node);

}  // namespace interlock::sql
