#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "kv/key_range.h"
#include "kv/row_store.h"
#include "proto/job.pb.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/keys.h"

// The stored form of jobs (sql/jobs/job.h). Their rows are outside the catalog range.
namespace interlock::sql {

// The rows of one job, which are all at one site. An empty string stands for an absent row.
struct JobRows {
  bool operator==(const JobRows&) const = default;

  bool is_empty() const { return *this == JobRows(); }
  bool is_finished() const;
  // Release 0.3.1 stores no record, and only a random id as the owner. These convert such rows.
  proto::JobRecord decode_record() const;
  proto::JobOwner decode_owner() const;

  std::string record;
  std::string owner;
  std::string progress;
};

// Groups `rows`, which are from get_job_range(), by job.
std::map<JobId, JobRows> group_job_rows(const std::vector<KeyValue>& rows);

// Returns the rows of the view interlock_jobs for `site`, whose store is `store`.
proto::TextTable format_job_view(SiteId site, const kv::RowReader& store);

}  // namespace interlock::sql
