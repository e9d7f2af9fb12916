#include "raft/replicated_log.h"
