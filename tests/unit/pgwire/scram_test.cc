#include "pgwire/scram.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/error.h"

namespace interlock::pgwire {
namespace {

const std::string salt(scram_salt_size, 's');

TEST(ScramTest, VerifiesPlainPasswords) {
  const std::string verifier = create_scram_verifier("pencil", salt);
  EXPECT_TRUE(verify_password("pencil", verifier));
  EXPECT_FALSE(verify_password("Pencil", verifier));
  EXPECT_FALSE(verify_password("", ""));
  EXPECT_FALSE(verify_password("", create_mock_verifier("user", "secret")));
}

TEST(ScramTest, NormalizesPasswords) {
  EXPECT_EQ(create_scram_verifier("\u2168", salt), create_scram_verifier("I\u00adX", salt));
}

TEST(ScramTest, RefusesWrongProofAndMalformedMessages) {
  ScramExchange exchange(create_scram_verifier("pencil", salt), "abc");
  EXPECT_THROW(exchange.process_first_message("p=tls-server-end-point,,n=,r=x"), Error);
  EXPECT_EQ(exchange.process_first_message("n,,n=,r=x"),
            "r=xYWJj,s=" + absl::Base64Escape(salt) + ",i=4096");
  const std::string proof = ",p=" + absl::Base64Escape(std::string(32, 'p'));
  EXPECT_EQ(exchange.process_final_message("c=biws,r=xYWJj" + proof), std::nullopt);
  EXPECT_THROW(exchange.process_final_message("c=biws,r=other" + proof), Error);
  EXPECT_THROW(exchange.process_final_message("c=eSws,r=xYWJj" + proof), Error);
  EXPECT_THROW(exchange.process_final_message("c=biws,r=xYWJj"), Error);
}

}  // namespace
}  // namespace interlock::pgwire
