<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.froe</groupId>
    <artifactId>froe</artifactId>
    <version>0.2.0-SNAPSHOT</version>
  </parent>
  <artifactId>froe-hdfs</artifactId>
  <description>The HDFS daemons, with Froe's extensions.</description>

  <dependencies>
    <dependency>
      <groupId>io.froe</groupId>
      <artifactId>froe-hdfs-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.froe</groupId>
      <artifactId>froe-log</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-hdfs</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.curator</groupId>
      <artifactId>curator-recipes</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.zookeeper</groupId>
      <artifactId>zookeeper</artifactId>
    </dependency>
  </dependencies>
</project>
