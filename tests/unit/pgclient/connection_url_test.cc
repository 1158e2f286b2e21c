#include "pgclient/connection_url.h"

#include <gmock/gmock.h>

namespace snapshard::pgclient {
namespace {

TEST(ConnectionUrlTest, ParsesOrExplains) {
  const struct {
    std::string_view text, expected;
  } kTestCases[] = {
      {"postgresql://u:secret@h:1/d", "u secret h:1 d 1"},
      {"postgres://u@h", "u  h:5432 u 1"},
      {"postgresql://u%40x:a%2Fb%20@[::1]/d?sslmode=disable", "u@x a/b  [::1]:5432 d 0"},
      {"postgresql://[::1]:2?user=u&password=p&sslmode=require", "u p [::1]:2 u 2"},
      {"postgresql://u@h?sslmode=verify-full&sslrootcert=/ca.pem", "u  h:5432 u 4"},
      {"postgresql://u@h:1/d?port=2&dbname=e&gssencmode=disable", "u  h:2 e 1"},
      {"postgresql://u:secret@h?gssencmode=require", "parameter \"gssencmode\" is not supported"},
      {"postgresql://u@h?sslpassword=secret", "parameter \"sslpassword\" is not supported"},
      {"postgresql://u:secret@h?port=65536", "invalid port"},
      {"host=h password=secret", "expected postgresql://"},
      {"postgresql://h/d", "the user name is missing"},
      {"postgresql://u:secret@/d", "expected one host"},
      {"postgresql://u:secret@h:65536/d", "expected one host"},
      {"postgresql://u:secret@a,b/d", "expected one host"},
      {"postgresql://u:secret%4@h", "malformed percent escape"},
      {"postgresql://u:secret%00@h", "malformed percent escape"},
      {"postgresql://u:secret@h?sslmode=allow", "sslmode \"allow\" is not one of"},
      {"postgresql://u:secret@h?sslmode=verify-ca", "require sslrootcert"},
      {"postgresql://u:secret@h?options=x", "parameter \"options\" is not supported"},
  };
  for (const auto& [text, expected] : kTestCases) {
    SCOPED_TRACE(text);
    const Result<ConnectionUrl> url = ConnectionUrl::Parse(text);
    if (url.IsOk()) {
      EXPECT_EQ(fmt::format("{} {} {} {} {}", url->user, url->password, url->address.ToString(),
                            url->database, static_cast<int>(url->ssl_mode)),
                expected);
    } else {
      EXPECT_THAT(url.GetStatus().ToString(), testing::HasSubstr(expected));
      EXPECT_THAT(url.GetStatus().ToString(), testing::Not(testing::HasSubstr("secret")));
    }
  }
}

}  // namespace
}  // namespace snapshard::pgclient
