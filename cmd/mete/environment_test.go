package main

import (
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"mete/internal/source/sourcetest"
)

// s3Endpoints holds the endpoint of each test that uses S3, by the test's name.
var s3Endpoints sync.Map

// useS3 points every program that the test or its subtests start at an S3 endpoint.
func useS3(t *testing.T, endpoint string) {
	s3Endpoints.Store(t.Name(), endpoint)
	t.Cleanup(func() { s3Endpoints.Delete(t.Name()) })
}

// environment is that of a program that a test starts. It has none of the developer's AWS settings, and leads to no cloud.
func environment(t tester) []string {
	endpoint := "http://127.0.0.1:1"
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if own, ok := s3Endpoints.Load(name); ok {
			endpoint = own.(string)
			break
		}
	}
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "AWS_") })
	for name, value := range sourcetest.NoClouds {
		inherited = append(inherited, name+"="+value)
	}
	return append(inherited, "AWS_EC2_METADATA_DISABLED=true", "AWS_ENDPOINT_URL="+endpoint, "AWS_ENDPOINT_URL_STS="+endpoint, "AWS_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID=ada", "AWS_SECRET_ACCESS_KEY="+password, "AWS_CONFIG_FILE="+os.DevNull, "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull)
}
